package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple operation
//msgp:replace routing.SourceID with:uint64
//msgp:replace seglog.Position with:uint64
//msgp:replace seglog.SegmentID with:uint32

type operationKind uint8

const (
	kindEntry operationKind = iota + 1
	kindChunk
	kindRecord
	kindSource // Only as a removal.
	// kindBlobExpiry sets the deadline of the blob whose ID is Entry.Key. It has no row, so compaction drops it.
	kindBlobExpiry
	// kindBlobRetention is like kindBlobExpiry, but raises the time until which downloads may need the blob.
	kindBlobRetention
)

// operation is one change in a frame's metadata. The index row of an entry, chunk or record is a copy of its latest
// operation, so compaction can rewrite a segment from either the log or the index.
type operation struct {
	Kind   operationKind
	Source routing.SourceID
	// Keyspace prefixes the index keys of Source. A source that is written after DropSource gets a higher one.
	Keyspace uint64
	// Sequence is the feed sequence. A removal carries the source's head, which could otherwise vanish with the row.
	Sequence uint64
	// Position is that of the body, which is in the segment of the operation. Without a body, only that segment is significant.
	Position seglog.Position
	// RemovalSegment is nonzero in a removal: the segment to which it was first written. Older operations on the same
	// key can exist only up to that segment.
	RemovalSegment seglog.SegmentID
	IsDamaged      bool
	// Entry is complete for kindEntry. A chunk uses Key (see encodeChunkID), Size and Checksum; a record uses Key.
	// See also getExpiry.
	Entry object.Entry
	// Data is the value of a record, or the Prefixes of object.BlockChecksums. See also getRetainedBody.
	Data []byte
	// The earlier operations on the key that this one overrides are in the segments from FirstHolder to LastHolder. Both
	// are 0 in formats 1 and 2. See setHolders.
	FirstHolder, LastHolder seglog.SegmentID
	// RemovesAccepted is set in an entry that also removes the accepted value of its version. Every operation on that value
	// is in the same segment.
	RemovesAccepted bool
}

func (o *operation) isRemoval() bool { return o.RemovalSegment != 0 }

// getExpiry returns the deadline, on the expiry clock, that a chunk, a kindBlobExpiry or a kindBlobRetention gives its blob.
func (o *operation) getExpiry() uint64 { return uint64(o.Entry.ModifiedAt) }

func (o *operation) isBlobDeadline() bool {
	return o.Kind == kindBlobExpiry || o.Kind == kindBlobRetention
}

// exists is false for the zero operation, which stands for an absent row.
func (o *operation) exists() bool { return o.Kind != 0 }

// getBodySize returns the number of bytes at Position.
func (o *operation) getBodySize() int64 {
	if o.IsDamaged || !o.Entry.IsInline() {
		return 0
	}
	return o.Entry.Size
}

// getLogSize estimates the bytes that the operation occupies in its segment.
func (o *operation) getLogSize() int64 {
	const fixedFieldBytes, extentBytes = 100, 25
	size := fixedFieldBytes + len(o.Entry.Key) + len(o.Data) + extentBytes*len(o.Entry.Extents)
	for _, attribute := range o.Entry.Attributes {
		size += len(attribute.Name) + len(attribute.Value) + 3
	}
	return int64(size) + o.getBodySize()
}

func (o *operation) encode() []byte {
	encoded, _ := o.MarshalMsg(nil) // Encoding into memory cannot fail.
	return encoded
}

// decodeOperation decodes an index value. A nil value yields the zero operation.
func decodeOperation(value []byte) (*operation, error) {
	decoded := &operation{}
	if value == nil {
		return decoded, nil
	}
	_, err := decoded.UnmarshalMsg(value)
	return decoded, err
}

// decodeOperations decodes and validates the metadata of a frame.
func decodeOperations(metadata []byte) (operations []*operation, err error) {
	for len(metadata) > 0 {
		decoded := &operation{}
		if metadata, err = decoded.UnmarshalMsg(metadata); err != nil {
			return nil, err
		}
		if err := decoded.validate(); err != nil {
			return nil, err
		}
		operations = append(operations, decoded)
	}
	return operations, nil
}

func (o *operation) validate() error {
	bodySize := o.getBodySize()
	switch {
	case o.Kind < kindEntry || o.Kind > kindBlobRetention || o.Kind == kindSource && !o.isRemoval():
		return fmt.Errorf("operation has the unknown kind %d", o.Kind)
	case o.Kind == kindChunk && len(o.Entry.Key) != chunkKeyLength:
		return fmt.Errorf("chunk key has %d bytes, expected %d", len(o.Entry.Key), chunkKeyLength)
	case o.isBlobDeadline() && len(o.Entry.Key) != len(object.BlobID{}):
		return fmt.Errorf("blob ID has %d bytes, expected %d", len(o.Entry.Key), len(object.BlobID{}))
	case bodySize < 0 || bodySize > object.ChunkSize:
		return fmt.Errorf("body size is %d, expected 0 to %d", bodySize, object.ChunkSize)
	case bodySize > 0 && int64(len(o.Data)) != (bodySize-1)/blockSize*4:
		return fmt.Errorf("body of %d bytes has %d bytes of block checksums", bodySize, len(o.Data))
	}
	return nil
}

const blockSize = object.BlockSize

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// getPrefixChecksum returns the CRC32C of the body up to offset, which is a block boundary or the body size.
func (o *operation) getPrefixChecksum(offset int64) uint32 {
	switch offset {
	case 0:
		return 0
	case o.Entry.Size:
		return o.Entry.Checksum
	}
	return binary.LittleEndian.Uint32(o.Data[(offset/blockSize-1)*4:])
}

// verifyBlocks reports whether blocks are the whole blocks of the body that start at offset.
func (o *operation) verifyBlocks(blocks []byte, offset int64) bool {
	return crc32.Update(o.getPrefixChecksum(offset), castagnoliTable, blocks) == o.getPrefixChecksum(offset+int64(len(blocks)))
}
