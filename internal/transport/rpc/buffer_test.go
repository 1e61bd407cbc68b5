package rpc

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestChunkPayloadIsAlignedAndReturnsToItsPool(t *testing.T) {
	for _, p := range []prefix{{headerSize: 61, bodySize: 1 << 20}, {bodySize: 1<<18 + 1}, {headerSize: chunkBodyOffset, bodySize: 408_544}} {
		payload, buffer := allocatePayload(&p)
		require.Len(t, payload, p.getPayloadSize())
		require.Zero(t, uintptr(unsafe.Pointer(&payload[p.headerSize]))%4096, "alignment of a body of %d bytes", p.bodySize)
		require.Len(t, *buffer, getPayloadPool(len(*buffer)).size)
	}
	payload, buffer := allocatePayload(&prefix{headerSize: chunkBodyOffset + 1, bodySize: 1 << 20})
	require.Nil(t, payload)
	require.Nil(t, buffer)
}
