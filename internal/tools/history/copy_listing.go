package history

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ComputeDigest returns the Digest of a body with the given MD5.
func ComputeDigest(md5 [16]byte) uint64 { return binary.BigEndian.Uint64(md5[:]) | 1 }

// ReadCopyListing pages through one copy with inspect, and summarizes its live keys, versions and checksums. A damaged
// entry differs from an intact one.
func ReadCopyListing(
	partitionID routing.PartitionID, inspect func(wire.InspectRequest) (*wire.InspectReply, error),
) (CopyListing, error) {
	var listing CopyListing
	var encoded []byte
	request := wire.InspectRequest{PartitionID: partitionID, Limit: wire.MaxListLimit}
	for {
		reply, err := inspect(request)
		if err != nil {
			return listing, fmt.Errorf("list copy of partition %s after key %q: %w", partitionID, request.StartAfter, err)
		}
		listing.NodeID = reply.NodeID
		for _, row := range reply.Rows {
			request.StartAfter = row.Key
			if row.IsTombstone || object.IsHiddenKey(row.Key) {
				continue
			}
			row.Sequence = 0 // Each copy numbers its own feed.
			if encoded, err = row.MarshalMsg(encoded[:0]); err != nil {
				return listing, fmt.Errorf("encode row %q: %w", row.Key, err)
			}
			listing.KeyCount++
			listing.Fingerprint += xxh3.Hash(encoded)
		}
		if !reply.IsTruncated || len(reply.Rows) == 0 {
			return listing, nil
		}
	}
}

// IsMatch reports whether the comparison covers at least two copies and all of them are equal.
func (c *Comparison) IsMatch() bool {
	for _, listing := range c.Copies {
		if listing.KeyCount != c.Copies[0].KeyCount || listing.Fingerprint != c.Copies[0].Fingerprint {
			return false
		}
	}
	return len(c.Copies) >= 2
}
