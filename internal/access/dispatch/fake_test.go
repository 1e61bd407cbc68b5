package dispatch

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	testBucket  = "clips"
	testLatency = 200 * time.Microsecond
)

var testBody = []byte("body")

// sentRequest is a request that reached the fake cluster.
type sentRequest struct {
	rpc.Request
	address string
	target  wire.Target
	sentAt  time.Time
}

// scriptedAnswer overrides the fake cluster's normal answer.
type scriptedAnswer struct {
	status       *wire.Status
	transportErr error
	isSilent     bool
	isCorrupt    bool
	delay        time.Duration
}

// fakeCluster is a Transport whose nodes a to h all know config. Every key holds testBody.
type fakeCluster struct {
	mutex      sync.Mutex
	config     *routing.Config
	hints      *wire.Hints
	script     func(sentRequest) scriptedAnswer // Runs under mutex.
	requests   []sentRequest
	chunks     map[object.ChunkID][]byte
	tokenCount uint64
}

func createConfig(t *testing.T, partitionID routing.PartitionID, version uint64, addresses ...string) *routing.Config {
	var destinations []routing.Destination
	for _, address := range addresses {
		destinations = append(destinations, createDestination(address))
	}
	config, err := routing.NewConfig(partitionID, testBucket, version, destinations, 0)
	require.NoError(t, err)
	return config
}

func createDestination(address string) routing.Destination {
	return routing.Destination{NodeID: routing.NodeID(address), Address: address}
}

// runWithCluster runs test on a virtual clock, against a bucket on nodes a, b and c.
func runWithCluster(t *testing.T, test func(*testing.T, *fakeCluster)) {
	bubble.Run(t, func(t *testing.T) {
		test(t, &fakeCluster{config: createConfig(t, 7, 1, "a", "b", "c"), chunks: make(map[object.ChunkID][]byte)})
	})
}

// connection is one client's view of the fake cluster.
type connection struct {
	cluster   *fakeCluster
	connected sync.Map
}

func (c *fakeCluster) createDispatcher(options Options) *Dispatcher {
	options.Transport = &connection{cluster: c}
	if options.Seeds == nil {
		options.Seeds = []string{"h"}
	}
	return New(options)
}

func (c *connection) IsConnected(address string) bool {
	_, isConnected := c.connected.Load(address)
	return isConnected
}

func (c *connection) Connect(address string) { c.connected.Store(address, true) }

func (c *connection) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	c.connected.Store(address, true)
	cluster := c.cluster
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	sent := sentRequest{Request: request, address: address, sentAt: time.Now()}
	sent.target, _ = wire.PeekTarget(&request)
	cluster.requests = append(cluster.requests, sent)
	var answer scriptedAnswer
	if cluster.script != nil {
		answer = cluster.script(sent)
	}
	var response rpc.Response
	switch {
	case answer.isSilent:
		answer.delay, answer.transportErr = request.Timeout, rpc.ErrTimeout
	case answer.status != nil:
		response = wire.EncodeResponse(nil, answer.status)
	case answer.transportErr == nil:
		reply, err := cluster.serveRequest(sent)
		if response = wire.EncodeResponse(&reply, err); answer.isCorrupt {
			response.Body = slices.Clone(response.Body)
			response.Body[0] ^= 1
		}
	}
	time.AfterFunc(testLatency+answer.delay, func() { done(response, answer.transportErr) })
}

func (c *fakeCluster) serveRequest(sent sentRequest) (wire.Reply, error) {
	reply := wire.Reply{Status: wire.Status{Hints: c.hints}}
	if sent.target.PartitionID == 0 && string(sent.Body) == testBucket {
		sent.target = wire.Target{PartitionID: c.config.PartitionID, MayForward: true}
	}
	if sent.Method == wire.MethodLookup || sent.target.ConfigVersion < c.config.Version {
		reply.Status.Config = c.config
	}
	source := c.config.FindSource(routing.NodeID(sent.address))
	switch {
	case sent.Method == wire.MethodLookup:
		return reply, nil
	case sent.target.PartitionID != c.config.PartitionID:
		return reply, wire.NewError(wire.CodeNoSuchBucket, "deleted")
	case !sent.target.MayForward && (source == nil || !source.ServesClients()):
		return reply, &wire.Status{Code: wire.CodeRedirect, Config: c.config}
	}
	switch sent.Method {
	case wire.MethodGet:
		entry := DescribeInlineBody(testBody)
		entry.Key = decodeRequest[wire.GetRequest](sent).Key
		reply.Message, reply.Body = &wire.GetReply{Entry: entry, BodyChecksum: entry.Checksum}, testBody
	case wire.MethodToken:
		c.tokenCount++
		token := &wire.Token{Version: object.Version{Timestamp: c.tokenCount}}
		if decodeRequest[wire.TokenRequest](sent).Condition.Kind != wire.Unconditional {
			token.WriterID = c.tokenCount
		}
		reply.Message = token
	case wire.MethodChunkToken:
		token := &wire.ChunkToken{Chunk: decodeRequest[wire.ChunkTokenRequest](sent).Next}
		if token.Chunk.Index == 0 {
			c.tokenCount++
			binary.BigEndian.PutUint64(token.Chunk.Blob[:], c.tokenCount)
		}
		reply.Message = token
	case wire.MethodPutChunk:
		c.chunks[decodeRequest[wire.PutChunkRequest](sent).Chunk] = sent.Body
	case wire.MethodGetChunk:
		request := decodeRequest[wire.GetChunkRequest](sent)
		if c.chunks[request.Chunk] == nil {
			return reply, wire.NewError(wire.CodeMissingChunk, "chunk %s", request.Chunk)
		}
		reply.Body = request.Range.Slice(c.chunks[request.Chunk])
		reply.Message = &wire.ChunkReply{BodyChecksum: object.ComputeChecksum(reply.Body)}
	}
	return reply, nil
}

func decodeRequest[Request any, Pointer interface {
	*Request
	wire.Message
}](sent sentRequest) Pointer {
	request := Pointer(new(Request))
	if _, err := request.UnmarshalMsg(sent.Header); err != nil {
		panic(fmt.Sprintf("decode request of method %d: %v", sent.Method, err))
	}
	return request
}

// takeRequests returns the requests of method since the last call, and forgets all others.
func (c *fakeCluster) takeRequests(method rpc.Method) []sentRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	requests := slices.DeleteFunc(c.requests, func(sent sentRequest) bool { return sent.Method != method })
	c.requests = nil
	return requests
}

func countByAddress(requests []sentRequest) map[string]int {
	counts := make(map[string]int)
	for _, sent := range requests {
		counts[sent.address]++
	}
	return counts
}

// answerFrom returns a script that gives answer from addresses only.
func answerFrom(answer scriptedAnswer, addresses ...string) func(sentRequest) scriptedAnswer {
	return func(sent sentRequest) scriptedAnswer {
		if slices.Contains(addresses, sent.address) {
			return answer
		}
		return scriptedAnswer{}
	}
}

func refuseWith(code wire.Code) scriptedAnswer {
	return scriptedAnswer{status: &wire.Status{Code: code}}
}

// measureGet checks one read and returns its duration.
func measureGet(t *testing.T, dispatcher *Dispatcher) time.Duration {
	start := time.Now()
	found, err := dispatcher.Get(context.Background(), testBucket, "key", GetOptions{})
	require.NoError(t, err)
	require.Equal(t, testBody, found.Body)
	return time.Since(start)
}
