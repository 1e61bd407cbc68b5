package simulation

import (
	"math/rand/v2"
	"sync"
	"time"
)

// random is one stream of draws from a seed. It is safe for concurrent use. Each actor has its own stream, so that the
// order in which goroutines run does not shift another actor's draws.
type random struct{ *rand.Rand }

type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}

func newRandom(seed uint64) random {
	return random{rand.New(&lockedSource{source: rand.NewPCG(seed, 0x9e3779b97f4a7c15)})}
}

// deriveStream returns an independent stream.
func (r random) deriveStream() random { return newRandom(r.Uint64()) }

func (r random) drawEvent(probability float64) bool {
	return probability > 0 && r.Float64() < probability
}

// drawUniform returns a duration from limit/2 to limit.
func (r random) drawUniform(limit time.Duration) time.Duration {
	return limit/2 + time.Duration(r.Int64N(int64(limit/2)+1))
}

// drawHeavyTailed returns a duration whose logarithm is about uniform, from limit/2048 to limit.
func (r random) drawHeavyTailed(limit time.Duration) time.Duration {
	return r.drawUniform(limit >> r.IntN(11))
}

func pickValue[Value any](r random, values ...Value) Value { return values[r.IntN(len(values))] }
