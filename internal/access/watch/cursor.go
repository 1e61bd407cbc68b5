package watch

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple cursor interval
//msgp:limit arrays:65536

// cursor is the state of a watch. Users store its encoding, so fields may only be appended.
type cursor struct {
	BucketID  routing.PartitionID // 0 until the first reply.
	Prefix    string
	Intervals []interval // In ascending order. Each ends where the next starts.
}

// interval holds the positions for the routing keys of one partition.
type interval struct {
	Start     string
	Epoch     uint64
	Positions []wire.Cursor
}

// coversAllKeys reports whether the first interval starts at "", and the starts rise strictly.
func (c *cursor) coversAllKeys() bool {
	for index := 1; index < len(c.Intervals); index++ {
		if c.Intervals[index].Start <= c.Intervals[index-1].Start {
			return false
		}
	}
	return len(c.Intervals) > 0 && c.Intervals[0].Start == ""
}

// encodeCursor returns URL-safe base64 of c and its checksum.
func encodeCursor(c *cursor) string {
	encoded := wire.Encode(c)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, object.ComputeChecksum(encoded)))
}

var errMalformedCursor = wire.NewError(wire.CodeInvalid, "the cursor is truncated or damaged, or no watch has returned it")

func decodeCursor(text string) (decoded cursor, err error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	length := len(encoded) - crc32.Size
	if err != nil || length < 0 || object.ComputeChecksum(encoded[:length]) != binary.BigEndian.Uint32(encoded[length:]) {
		return decoded, errMalformedCursor
	}
	if _, err := decoded.UnmarshalMsg(encoded[:length]); err != nil || !decoded.coversAllKeys() {
		return decoded, errMalformedCursor
	}
	return decoded, nil
}
