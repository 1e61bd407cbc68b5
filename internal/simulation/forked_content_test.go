package simulation

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/wire"
)

// createCollidingBody returns a body that ends with its own CRC32C, so that all such bodies have the same checksum.
func createCollidingBody(filler byte) []byte {
	prefix := bytes.Repeat([]byte{filler}, 100)
	return binary.LittleEndian.AppendUint32(prefix, object.ComputeChecksum(prefix))
}

func TestTokenAcceptsOneInlineBody(t *testing.T) {
	runScenario(t, func(s *scenario) {
		writer, body := s.newClientVia(time.Second).dispatcher, createCollidingBody('a')
		entry := dispatch.DescribeInlineBody(body)
		entry.Key = testKey
		token, err := writer.CreateToken(s.t.Context(), mainBucket, &entry, dispatch.WriteOptions{InlineBody: body})
		require.NoError(s.t, err)
		_, err = writer.WriteWithToken(s.t.Context(), mainBucket, token, &entry, createCollidingBody('b'))
		require.Equal(s.t, wire.CodeInvalid, wire.GetCode(err), "%v", err)
		_, err = writer.WriteWithToken(s.t.Context(), mainBucket, token, &entry, body)
		require.NoError(s.t, err)
	})
}

func TestChunkIDNamesOneBody(t *testing.T) {
	var copies [2][]byte
	runScenario(t, func(s *scenario) {
		chunk, names := object.ChunkID{Blob: object.BlobID{1}}, [2]string{"a", "b"}
		isolation := s.network.dropMessages(matchRequests(wire.MethodReplicateChunk), matchSender("a"), matchReceiver("b", "c"))
		for index, name := range names {
			_ = s.newClientVia(200*time.Millisecond, name).dispatcher.PutChunk(s.t.Context(), mainBucket, testKey, chunk,
				dispatch.ChunkData{Bytes: createCollidingBody(byte(index))})
		}
		isolation.releaseMessages()
		size := int64(len(createCollidingBody(0)))
		_, err := s.newClientVia(time.Second, "b").dispatcher.Write(s.t.Context(), mainBucket,
			&object.Entry{Key: testKey, Size: size, Extents: []object.Extent{{Blob: chunk.Blob, Size: size}}}, nil, dispatch.WriteOptions{})
		require.NoError(s.t, err)
		s.healCluster()
		for index, name := range names {
			copies[index], err = s.getReplica(name).ReadChunk(chunk, object.Range{})
			require.NoError(s.t, err)
		}
	})
	knownbug.ExpectFailure(t, "A modified native client can store two bodies under one chunk ID", func(t require.TestingT) { require.Equal(t, copies[0], copies[1]) })
}
