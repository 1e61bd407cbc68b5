package placer

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"errors"
	"math"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// plainSplitRecord is SplitRecord without its JSON methods.
type plainSplitRecord SplitRecord

// storedSplitRecord is the directory's form of a SplitRecord. The points are compressed, because they may share long
// prefixes and a record is one inline entry. Disk format 2 has them in Points.
type storedSplitRecord struct {
	plainSplitRecord
	DeflatedPoints []byte `json:"deflated_points,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (r *SplitRecord) MarshalJSON() ([]byte, error) {
	var deflated bytes.Buffer
	writer, err := flate.NewWriter(&deflated, flate.DefaultCompression)
	if err == nil {
		err = errors.Join(json.NewEncoder(writer).Encode(r.Points), writer.Close())
	}
	if err != nil {
		return nil, err
	}
	stored := storedSplitRecord{plainSplitRecord(*r), deflated.Bytes()}
	stored.Points = nil
	return json.Marshal(stored)
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *SplitRecord) UnmarshalJSON(document []byte) error {
	var stored storedSplitRecord
	if err := json.Unmarshal(document, &stored); err != nil {
		return err
	}
	if *r = SplitRecord(stored.plainSplitRecord); stored.DeflatedPoints == nil {
		return nil
	}
	return json.NewDecoder(flate.NewReader(bytes.NewReader(stored.DeflatedPoints))).Decode(&r.Points)
}

// CheckSplitPoints returns an error unless a SplitRecord can hold points.
func CheckSplitPoints(points []string) error {
	document, err := json.Marshal(&SplitRecord{BucketID: math.MaxUint64, Revision: math.MaxUint64, Points: points, PartitionCount: math.MaxInt})
	if err == nil && len(document) > object.MaxInlineSize {
		return wire.NewError(wire.CodeInvalid, "the %d outstanding split points take %d bytes when compressed, and the limit is %d; "+
			"request fewer partitions, and more once those serve", len(points), len(document), object.MaxInlineSize)
	}
	return err
}
