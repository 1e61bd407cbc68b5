package rpc

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// suspendingReader returns errSuspended before each piece of up to 100,000 bytes.
type suspendingReader struct {
	io.Reader
	isReady bool
}

func (r *suspendingReader) Read(buffer []byte) (int, error) {
	if r.isReady = !r.isReady; r.isReady {
		return 0, errSuspended
	}
	return r.Reader.Read(buffer[:min(len(buffer), 100_000)])
}

func TestChunkIsChecksummedAcrossSuspensions(t *testing.T) {
	var chunks chunkReader
	for _, p := range []prefix{{headerSize: 61, bodySize: object.ChunkSize}, {bodySize: object.MaxInlineSize + 1}} {
		sent := make([]byte, p.getPayloadSize())
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		frames := &frameReader{stream: &suspendingReader{Reader: bytes.NewReader(sent)}, position: prefixSize}
		payload, _ := allocatePayload(&p)
		frames.startPayload(payload)
		checksums, err := chunks.readChunk(frames, &p)
		for errors.Is(err, errSuspended) {
			checksums, err = chunks.readChunk(frames, &p)
		}
		require.NoError(t, err)
		_, body, err := frames.readPayload(&p)
		require.NoError(t, err)
		require.True(t, bytes.Equal(sent[p.headerSize:], body))
		require.Equal(t, object.ResolveChecksums(body, nil), *checksums)
	}
}
