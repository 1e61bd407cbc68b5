package cache

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func fillKey(c *Cache[int], key string, size int) {
	_, token, _ := c.Get([]byte(key))
	c.Fill([]byte(key), token, 1, size)
}

func isCached(c *Cache[int], key string) bool {
	_, _, isHit := c.Get([]byte(key))
	return isHit
}

func TestEvictionKeepsReferencedItemsWithinCapacity(t *testing.T) {
	c := New[int](10_000, 1)
	fillKey(c, "hot", 500)
	for index := range 1000 {
		require.True(t, isCached(c, "hot"))
		fillKey(c, fmt.Sprint(index), 500)
		require.LessOrEqual(t, c.GetStatistics().UsedBytes, int64(10_000))
	}
	require.False(t, isCached(c, "0"))
	fillKey(c, "oversized", 10_000)
	require.False(t, isCached(c, "oversized"))
}

func TestFillThatOverlapsAWriteIsDropped(t *testing.T) {
	c := New[int](10_000, 4)
	_, tokenBefore, _ := c.Get([]byte("key"))
	fillKey(c, "key", 1)
	c.BeginWrite("key")
	fillKey(c, "key", 1)
	require.False(t, isCached(c, "key"))
	c.EndWrite("key")
	c.Fill([]byte("key"), tokenBefore, 1, 1)
	require.False(t, isCached(c, "key"))
	fillKey(c, "key", 1)
	require.True(t, isCached(c, "key"))
}
