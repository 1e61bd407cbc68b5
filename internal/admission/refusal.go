package admission

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	minRetryAfter = 25 * time.Millisecond
	// Retry-after values form a geometric series with stepsPerDoubling steps per factor of two.
	stepsPerDoubling = 8
	refusalCount     = 7 * stepsPerDoubling
)

// refusal is an encoded response, so that refusing allocates nothing.
type refusal struct {
	retryAfter time.Duration
	header     []byte
}

type refusalTable [refusalCount]refusal

func newRefusalTable() *refusalTable {
	table := new(refusalTable)
	for index := range table {
		retryAfter := time.Duration(float64(minRetryAfter) * math.Exp2(float64(index)/stepsPerDoubling))
		status := wire.Status{Code: wire.CodeOverloaded, RetryAfterMicros: uint32(retryAfter.Microseconds())}
		table[index] = refusal{retryAfter, wire.Encode(&status)}
	}
	return table
}

// choose returns a refusal whose retry-after is between about one and two times minimum.
func (t *refusalTable) choose(minimum time.Duration) refusal {
	first := sort.Search(refusalCount-stepsPerDoubling, func(index int) bool { return t[index].retryAfter >= minimum })
	return t[first+rand.N(stepsPerDoubling)]
}
