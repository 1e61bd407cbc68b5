package bulk

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	segmentSize = 16 << 10
	// dialSize is the bytes that delay a dial, as the queue of a busy link does.
	dialSize = segmentSize
)

// link is the bandwidth that all connections of one client share, in each direction.
type link struct{ upstream, downstream *rate.Limiter }

func waitForTransit(limiter *rate.Limiter, byteCount int) {
	time.Sleep(limiter.ReserveN(time.Now(), byteCount).Delay())
}

type limitedConn struct {
	net.Conn
	link
}

func (c limitedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), segmentSize)])
	waitForTransit(c.downstream, count)
	return count, err
}

func (c limitedConn) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		count := min(len(data)-total, segmentSize)
		waitForTransit(c.upstream, count)
		count, err = c.Conn.Write(data[total : total+count])
		total += count
	}
	return total, err
}

// createLimitedClient returns a client with the default options, whose link carries bytesPerSecond.
func (c *cluster) createLimitedClient(bytesPerSecond int) *dispatch.Dispatcher {
	return c.createDistantClient(bytesPerSecond, 0)
}

// createDistantClient is createLimitedClient with dials that take dialDelay longer.
func (c *cluster) createDistantClient(bytesPerSecond int, dialDelay time.Duration) *dispatch.Dispatcher {
	shared := link{rate.NewLimiter(rate.Limit(bytesPerSecond), dialSize), rate.NewLimiter(rate.Limit(bytesPerSecond), dialSize)}
	return c.createDispatcherWithDialer(dispatch.Options{ConnectionLimit: 256, Seeds: sourceAddresses}, func(ctx context.Context, address string) (net.Conn, error) {
		time.Sleep(dialDelay)
		waitForTransit(shared.downstream, dialSize)
		conn, err := c.dialSource(ctx, address)
		if err != nil {
			return nil, err
		}
		return limitedConn{conn, shared}, nil
	})
}

type handlerFunc func(*rpc.Call)

func (f handlerFunc) HandleCall(call *rpc.Call) { f(call) }

const (
	inlineSize = 250_000
	listedSize = 40 // Of a key.
)

var (
	zeros       = make([]byte, object.ChunkSize)
	inlineEntry = dispatch.DescribeInlineBody(zeros[:inlineSize])
)

// serveZeros answers at once. Every chunk holds zeros, every key inlineSize zeros, and every page is full.
func (c *cluster) serveZeros(call *rpc.Call) {
	reply, err := new(wire.Reply), error(nil)
	switch call.Method {
	case wire.MethodGet:
		var request wire.GetRequest
		_, err = request.UnmarshalMsg(call.Header)
		entry := inlineEntry
		entry.Key, reply.Body = "key", request.Range.Slice(zeros[:inlineSize])
		reply.Message = &wire.GetReply{Entry: entry, BodyChecksum: object.ComputeChecksum(reply.Body)}
	case wire.MethodToken:
		reply.Message = &wire.Token{Version: object.Version{Timestamp: 1}}
	case wire.MethodChunkToken:
		var request wire.ChunkTokenRequest
		_, err = request.UnmarshalMsg(call.Header)
		reply.Message = &wire.ChunkToken{Chunk: request.Next}
	case wire.MethodGetChunk:
		var request wire.GetChunkRequest
		_, err = request.UnmarshalMsg(call.Header)
		reply.Body = request.Range.Slice(zeros)
		reply.Message = &wire.ChunkReply{BodyChecksum: object.ComputeChecksum(reply.Body)}
	case wire.MethodList:
		var request wire.ListRequest
		_, err = request.UnmarshalMsg(call.Header)
		page := &wire.ListReply{Items: make([]wire.ListItem, request.Limit), IsTruncated: true}
		for index := range page.Items {
			page.Items[index].Key = fmt.Sprintf("%0*d", listedSize, index)
		}
		reply.Message = page
	}
	assert.NoError(c.t, err)
	call.ReleasePayload()
	call.Respond(wire.EncodeResponse(reply, nil))
}

// runWithIdleSources runs test in virtual time, against sources that serveZeros.
func runWithIdleSources(t *testing.T, options rpc.ServerOptions, test func(*testing.T, *cluster)) {
	t.Parallel()
	bubble.Run(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The segments in transit arrive.
		c := createCluster(t)
		options.Handler = handlerFunc(c.serveZeros)
		for _, address := range sourceAddresses {
			c.startServer(address, options)
		}
		test(t, c)
	})
}
