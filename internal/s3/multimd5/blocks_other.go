//go:build !amd64

package multimd5

const hasVectorUnit = false

func hashBlocks(*laneState, *[laneCount]*byte, int, *[64]uint32) {
	panic("hashBlocks requires hasVectorUnit")
}
