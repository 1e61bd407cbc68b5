package server

import (
	"context"
	"runtime"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	// reservedGarbageBytes is the part of the memory limit that buffers may not take.
	reservedGarbageBytes = 16 << 20
	// shortageCheckInterval is the time between forced collections while memory is short. A node that refuses work allocates
	// too little to start one, and would not notice that memory has become free.
	shortageCheckInterval = 5 * time.Second
)

// trackFreeMemory gives the buffers' budget the memory that each collection leaves, until ctx ends.
func (s *server) trackFreeMemory(ctx context.Context) {
	limitBytes := s.config.computeMemoryLimit() - reservedGarbageBytes
	runAfterEachCollection(ctx, func() { s.memory.SetFreeBytes(limitBytes - measureLiveMemory()) })
	for clock.Sleep(ctx, shortageCheckInterval) == nil {
		if s.memory.IsShort() {
			runtime.GC()
		}
	}
}
