package storage

import "github.com/reelhouse/reelstore/internal/model/object"

// chunkAlignment is the usual page size. Copies into the writer's staging buffer and out of the page cache then have the
// same alignment on both sides (journal/large-object-cpu.md).
const chunkAlignment = 4 << 10

var zeroPadding [chunkAlignment]byte

// alignBody pads the body area of g for a next body of size bytes, unless that may be inline. No operation refers to the padding.
func (g *group) alignBody(size int) {
	if padding := zeroPadding[:-g.header.GetBodyEnd().GetOffset()&(chunkAlignment-1)]; size > object.MaxInlineSize && len(padding) > 0 {
		g.bodies = append(g.bodies, padding)
		g.header.BodyLength += uint32(len(padding))
	}
}
