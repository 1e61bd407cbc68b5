package cache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func fillRing(r *Ring, key string, value []byte) {
	token, _ := r.Get([]byte(key), func([]byte) {})
	r.Fill([]byte(key), token, value)
}

func TestRingKeepsItemsThatAreReadWithinCapacity(t *testing.T) {
	r := NewRing(20_000, 1)
	fillRing(r, "hot", make([]byte, 150))
	for index := range 1000 {
		fillRing(r, "hot", make([]byte, 150))
		fillRing(r, fmt.Sprint(index), make([]byte, 500))
		require.LessOrEqual(t, r.GetStatistics().UsedBytes, int64(20_000))
	}
	require.Less(t, r.GetStatistics().MissCount, uint64(1005), "the hot key misses only if its index bucket overflows")
	require.False(t, r.Contains([]byte("0")))
	fillRing(r, "oversized", make([]byte, 10_000))
	require.False(t, r.Contains([]byte("oversized")))
}

func TestFillThatOverlapsAWriteIsDropped(t *testing.T) {
	r, key := NewRing(10_000, 4), []byte("key")
	tokenBefore, _ := r.Get(key, nil)
	fillRing(r, "key", nil)
	r.BeginWrite(key)
	fillRing(r, "key", nil)
	require.False(t, r.Contains(key))
	r.EndWrite(key, nil)
	r.Fill(key, tokenBefore, nil)
	require.False(t, r.Contains(key))
	fillRing(r, "key", nil)
	require.True(t, r.Contains(key))
}

func TestRingNeverReturnsAnOutdatedValue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, capacity := range []int64{1, 5_000, 100_000} {
		r, backing := NewRing(capacity, 2), map[string][]byte{}
		for step := range 200_000 {
			key := fmt.Append(nil, random.IntN(1+random.IntN(1000)))
			if random.IntN(4) == 0 {
				value := bytes.Repeat(fmt.Append(nil, step), random.IntN(60))
				r.BeginWrite(key)
				if backing[string(key)] = value; step%2 == 0 {
					value = nil
				}
				r.EndWrite(key, value)
			} else if token, isHit := r.Get(key, func(value []byte) { require.Equal(t, string(backing[string(key)]), string(value)) }); !isHit {
				r.Fill(key, token, backing[string(key)])
			}
		}
		require.Positive(t, r.GetStatistics().HitCount)
	}
}
