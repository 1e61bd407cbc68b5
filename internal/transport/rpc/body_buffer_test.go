package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedBodyBufferIsNotReusedBeforeLastRelease(t *testing.T) {
	var original BodyBuffer
	body := original.Allocate(1 << 20)
	first := original.Share()
	last := first.Share()
	for _, reference := range []*BodyBuffer{&original, &first, &original} { // A repeated release has no effect.
		reference.Release()
		require.NotSame(t, &body[0], &new(BodyBuffer).Allocate(len(body))[0])
	}
	shareCount := last.shareCount
	last.Release()
	require.EqualValues(t, -1, shareCount.Load())
}
