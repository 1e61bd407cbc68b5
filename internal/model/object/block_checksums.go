package object

import (
	"encoding/binary"
	"hash/crc32"
	"unsafe"
)

const (
	// BlockSize is the unit in which a store checksums and reads bodies.
	BlockSize = 32 << 10
	// ChecksumStepSize is how many bytes to receive between two calls of BlockChecksums.Extend. They fit into the
	// processor's cache, where their checksum costs a fraction of a later pass (journal/measurements/large-object-cpu.md).
	ChecksumStepSize = 256 << 10
)

// BlockChecksums are the CRC32C of a body in this process's memory, and that of each proper prefix that ends at a block
// boundary. Two adjacent values verify the block between them, so one pass yields both kinds of checksum.
type BlockChecksums struct {
	Whole    uint32
	Prefixes []byte // Little-endian.
	body     []byte
}

// Extend covers body, which must start with the bytes that c has covered so far.
func (c *BlockChecksums) Extend(body []byte) {
	for offset := len(c.body); offset < len(body); {
		if offset > 0 && offset%BlockSize == 0 {
			c.Prefixes = binary.LittleEndian.AppendUint32(c.Prefixes, c.Whole)
		}
		end := min((offset/BlockSize+1)*BlockSize, len(body))
		c.Whole, offset = crc32.Update(c.Whole, castagnoliTable, body[offset:end]), end
	}
	c.body = body
}

// ResolveChecksums returns known if that covers the very memory of body, and otherwise computes the checksums of body.
// known may be nil.
func ResolveChecksums(body []byte, known *BlockChecksums) (checksums BlockChecksums) {
	if known != nil && len(known.body) == len(body) && unsafe.SliceData(known.body) == unsafe.SliceData(body) {
		return *known
	}
	checksums.Extend(body)
	return checksums
}
