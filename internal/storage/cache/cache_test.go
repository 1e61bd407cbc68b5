package cache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func isCached(c *Cache[int], key uint64) bool {
	_, isHit := c.Get(key)
	return isHit
}

func TestEvictionKeepsReferencedItemsWithinCapacity(t *testing.T) {
	const hotKey, oversizedKey = 5000, 5001
	c := New[int](10_000, 1)
	c.Fill(hotKey, 1, 500)
	for key := range uint64(1000) {
		require.True(t, isCached(c, hotKey))
		c.Fill(key, 1, 500)
		require.LessOrEqual(t, c.GetStatistics().UsedBytes, int64(10_000))
	}
	require.False(t, isCached(c, 0))
	c.Fill(oversizedKey, 1, 10_000)
	require.False(t, isCached(c, oversizedKey))
}
