package storage

import "github.com/reelhouse/reelstore/internal/storage/seglog"

// alignBody pads the body area of g for a next body of size bytes. No operation refers to the padding.
func (g *group) alignBody(size int) {
	if padding := seglog.GetPadding(g.header.GetBodyEnd(), size); len(padding) > 0 {
		g.bodies = append(g.bodies, padding)
		g.header.BodyLength += uint32(len(padding))
	}
}
