// Package seglog stores checksummed frames in numbered, append-only segment files.
//
// A frame is a header, a body area and a metadata area. The package checksums the header and the metadata; the caller
// checksums the bodies. Each frame is synced before the next one is written, so only the last frame can be torn.
package seglog

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// SegmentID numbers segments from 1. It is never reused.
type SegmentID uint32

// Position is a segment ID in the high 32 bits and a byte offset in the low 32 bits. It rises with every append.
type Position uint64

// NewPosition returns the position of offset in segment.
func NewPosition(segment SegmentID, offset int64) Position {
	return Position(segment)<<32 | Position(offset)
}

// GetSegment returns the segment of p.
func (p Position) GetSegment() SegmentID { return SegmentID(p >> 32) }

// GetOffset returns the byte offset of p in its segment.
func (p Position) GetOffset() int64 { return int64(uint32(p)) }

func (p Position) String() string { return fmt.Sprintf("%d:%d", p.GetSegment(), p.GetOffset()) }

// HeaderSize is the size of an encoded Header, and so the offset of the body area in a frame.
const HeaderSize = 40

const frameMagic = "\xf5RLF"

// Header describes one frame.
type Header struct {
	Position       Position // Not stored, but covered by the header checksum.
	BodyLength     uint32
	MetadataLength uint32
	Sequence       uint64 // The last feed sequence assigned in or before this frame.
	DeletedCount   uint32 // Segments that were deleted while the log had format 1 or 2.
	IsLast         bool   // This frame seals its segment.

	metadataChecksum uint32
}

// GetEndOffset returns the offset of the first byte after the frame.
func (h *Header) GetEndOffset() int64 {
	return h.Position.GetOffset() + HeaderSize + int64(h.BodyLength) + int64(h.MetadataLength)
}

// GetNextPosition returns the position of the frame that follows.
func (h *Header) GetNextPosition() Position {
	if h.IsLast {
		return NewPosition(h.Position.GetSegment()+1, 0)
	}
	return NewPosition(h.Position.GetSegment(), h.GetEndOffset())
}

// computeHeaderChecksum is keyed by the log's random salt and the position, so that neither a misdirected write nor an
// object that contains a copy of a segment passes as a frame.
func computeHeaderChecksum(encoded []byte, salt uint64, position Position) uint64 {
	return xxh3.HashSeed(encoded[:HeaderSize-8], salt^uint64(position))
}

func appendHeader(buffer []byte, header *Header, metadata []byte, salt uint64) []byte {
	start, flags := len(buffer), uint32(0)
	if header.IsLast {
		flags = 1
	}
	buffer = append(buffer, frameMagic...)
	for _, field := range [...]uint32{flags, header.BodyLength, header.MetadataLength, header.DeletedCount, object.ComputeChecksum(metadata)} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, header.Sequence)
	return binary.LittleEndian.AppendUint64(buffer, computeHeaderChecksum(buffer[start:], salt, header.Position))
}

func parseHeader(encoded []byte, salt uint64, position Position) (header Header, isValid bool) {
	if len(encoded) < HeaderSize || binary.LittleEndian.Uint64(encoded[32:]) != computeHeaderChecksum(encoded, salt, position) {
		return Header{}, false
	}
	return Header{
		Position:         position,
		IsLast:           binary.LittleEndian.Uint32(encoded[4:]) == 1,
		BodyLength:       binary.LittleEndian.Uint32(encoded[8:]),
		MetadataLength:   binary.LittleEndian.Uint32(encoded[12:]),
		DeletedCount:     binary.LittleEndian.Uint32(encoded[16:]),
		metadataChecksum: binary.LittleEndian.Uint32(encoded[20:]),
		Sequence:         binary.LittleEndian.Uint64(encoded[24:]),
	}, true
}

// GetBodyEnd returns the position of the first byte after the body area.
func (h *Header) GetBodyEnd() Position { return h.Position + HeaderSize + Position(h.BodyLength) }
