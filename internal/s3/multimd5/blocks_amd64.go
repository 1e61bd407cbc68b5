package multimd5

import (
	"crypto/md5"

	"golang.org/x/sys/cpu"
)

// hasVectorUnit reports whether writeInLanes can be used.
var hasVectorUnit = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL && saveState(md5.New()) != nil

// hashBlocks advances each lane of state by the size bytes at its start. size is a positive multiple of md5.BlockSize.
//
//go:noescape
func hashBlocks(state *laneState, starts *[laneCount]*byte, size int, sines *[64]uint32)
