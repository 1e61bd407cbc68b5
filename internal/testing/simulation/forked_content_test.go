package simulation

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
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

// modifiedClient has a write right, and sends the requests of an upload in any order.
type modifiedClient struct {
	*scenario
	accessKey string
}

func (c modifiedClient) sendRequest(via string, method rpc.Method, request wire.RoutedRequest, body []byte, reply wire.Message) error {
	*request.GetTarget() = wire.Target{PartitionID: c.partitionID, ConfigVersion: c.getConfig().Version, MayForward: true}
	response, err := wire.Call(c.t.Context(), c.newKeyTransport(c.accessKey), via,
		rpc.Request{Method: method, Header: wire.Encode(request), Body: body, Timeout: 200 * time.Millisecond})
	if err == nil {
		_, err = wire.DecodeResponse(response, reply)
	}
	return err
}

func (c modifiedClient) requestToken(via string, next object.ChunkID, body []byte) (token wire.ChunkToken) {
	require.NoError(c.t, c.sendRequest(via, wire.MethodChunkToken, &wire.ChunkTokenRequest{Key: testKey, Digest: sha256.Sum256(body), Next: next}, nil, &token))
	return token
}

func (c modifiedClient) putChunk(via string, chunk object.ChunkID, mac [16]byte, body []byte) error {
	return c.sendRequest(via, wire.MethodPutChunk, &wire.PutChunkRequest{Key: testKey, Chunk: chunk, Checksum: object.ComputeChecksum(body), MAC: mac}, body, nil)
}

// R6: only a receives the first body. The client then offers another body under its ID, with every MAC that it can obtain.
func TestChunkIDNamesOneBody(t *testing.T) {
	for name, second := range map[string][]byte{"same checksum": createCollidingBody('b'), "other size": []byte("short")} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				writer, first := modifiedClient{s, s.createKey(mainBucket, adminapi.RightWrite).AccessKey}, createCollidingBody('a')
				token := writer.requestToken("a", object.ChunkID{}, first)
				isolation := s.network.dropMessages(matchRequests(wire.MethodReplicateChunk), matchSender("a"), matchReceiver("b", "c"))
				require.Error(s.t, writer.putChunk("a", token.Chunk, token.MAC, first))
				isolation.releaseMessages()
				macs := [][16]byte{{}, token.MAC, writer.requestToken("a", token.Chunk, second).MAC, writer.requestToken("b", token.Chunk, second).MAC}
				s.crashMachines("a")
				s.startMachines("a")
				for _, mac := range append(macs, writer.requestToken("a", token.Chunk, second).MAC) {
					for _, via := range []string{"b", "d"} { // d forwards.
						assert.Equal(s.t, wire.CodeInvalid, wire.GetCode(writer.putChunk(via, token.Chunk, mac, second)))
					}
				}
				require.NoError(s.t, writer.putChunk("d", token.Chunk, token.MAC, first))
				size := int64(len(first))
				_, err := s.newClientVia(time.Second, "b").dispatcher.Write(s.t.Context(), mainBucket,
					&object.Entry{Key: testKey, Size: size, Extents: []object.Extent{{Blob: token.Chunk.Blob, Size: size}}}, nil, dispatch.WriteOptions{})
				require.NoError(s.t, err)
				s.healCluster()
				for _, name := range []string{"a", "b", "c"} {
					stored, err := s.getReplica(name).ReadChunk(token.Chunk, object.Range{})
					require.NoError(s.t, err)
					require.Equal(s.t, first, stored, "the chunk on node %s", name)
				}
			})
		})
	}
}

// readerFunc is an io.Reader.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// R6: the fault follows the third of six chunks.
func TestUploadStartsNewBlobOnlyAfterLosingItsIssuer(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault       func(s *scenario, issuer string)
		expectedBlobCount int
	}{
		"no fault": {func(*scenario, string) {}, 1},
		"move":     {func(s *scenario, issuer string) { s.moveSource(issuer, "d") }, 1},
		"crash":    {func(s *scenario, issuer string) { s.crashMachines(issuer) }, 2},
		"silence":  {func(s *scenario, issuer string) { s.network.dropMessages(matchReceiver(issuer)) }, 2},
		"restart": {func(s *scenario, issuer string) {
			s.crashMachines(issuer)
			s.startMachines(issuer)
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				var issuer atomic.Value
				s.network.dropMessages(matchRequests(wire.MethodChunkToken), func(m *message) bool {
					issuer.Store(m.to)
					return false
				})
				writer, body := s.newClient(dispatch.Options{}, false).dispatcher, s.contents.createContent(testKey, 6*object.ChunkSize-1, false).body
				fault := readerFunc(func([]byte) (int, error) {
					test.injectFault(s, issuer.Load().(string))
					return 0, io.EOF
				})
				entry, _, err := writer.UploadBody(s.t.Context(), mainBucket, testKey,
					io.MultiReader(bytes.NewReader(body[:3*object.ChunkSize]), fault, bytes.NewReader(body[3*object.ChunkSize:])), -1)
				require.NoError(s.t, err)
				require.Len(s.t, entry.Extents, test.expectedBlobCount)
				entry.Key = testKey
				_, err = writer.Write(s.t.Context(), mainBucket, &entry, nil, dispatch.WriteOptions{})
				require.NoError(s.t, err)
				download := writer.OpenBody(s.t.Context(), &dispatch.Object{Bucket: mainBucket, Entry: entry}, object.Range{})
				defer download.Close()
				received, err := io.ReadAll(download)
				require.NoError(s.t, err)
				require.True(s.t, bytes.Equal(body, received))
			})
		})
	}
}

func TestChunkWithoutTokenAsksForUpgrade(t *testing.T) {
	runScenario(t, func(s *scenario) {
		writer := modifiedClient{s, s.createKey(mainBucket, adminapi.RightWrite).AccessKey}
		require.ErrorContains(s.t, writer.putChunk("a", object.ChunkID{Blob: object.BlobID{1}}, [16]byte{}, []byte("body")), "upgrade the client")
	})
}
