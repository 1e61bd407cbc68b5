package promises

import (
	"context"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func drawBoundaryNumber() int64 {
	return pickRandom([]int64{0, 0, 1, 1, 2, -1, 10, wire.MaxListLimit, object.ChunkSize, object.MaxObjectSize, math.MaxInt32, math.MaxInt64, math.MinInt64})
}

func drawBoundaryText() string {
	return pickRandom([]string{"", "", "a", "a", "a/b", "/", "\x00", "a\xff", "\xfe", "\xc3", object.HiddenPrefix, object.HistoryPrefix,
		strings.Repeat("a", object.MaxKeyLength), strings.Repeat("a", object.MaxHiddenKeyLength+1)})
}

// drawBoundaryEntry returns an entry whose sizes often add up, so that it passes the first checks.
func drawBoundaryEntry(body []byte) (object.Entry, []byte) {
	entry := object.Entry{Key: drawBoundaryText(), IsTombstone: rand.N(8) == 0, PartCount: uint32(drawBoundaryNumber()),
		Attributes: []object.Attribute{{Name: drawBoundaryText(), Value: drawBoundaryText()}}}
	for range rand.N(3) {
		entry.Extents = append(entry.Extents, object.Extent{Size: drawBoundaryNumber()})
		entry.Size, body = entry.Size+entry.Extents[len(entry.Extents)-1].Size, nil
	}
	entry.Size, entry.Checksum = entry.Size+int64(len(body)), object.ComputeChecksum(body)
	return entry, body
}

// sendBoundaryRequest sends one well-encoded request with extreme fields, and returns its status and the keys of its reply.
func sendBoundaryRequest(ctx context.Context, transport rpc.Transport, address string, partitionID routing.PartitionID) (status *wire.Status, keys []string) {
	send := func(method rpc.Method, request wire.Message, body []byte, reply wire.Message) {
		response, err := wire.Call(ctx, transport, address, rpc.Request{Method: method, Header: wire.Encode(request), Body: body, Timeout: time.Second})
		if status = wire.NewError(wire.CodeUnavailable, "%v", err); err == nil {
			status, _ = wire.DecodeResponse(response, reply)
		}
	}
	target := wire.Target{PartitionID: partitionID, ConfigVersion: uint64(drawBoundaryNumber()), MayForward: rand.N(2) == 0}
	selected, body := object.Range{Offset: drawBoundaryNumber(), Length: drawBoundaryNumber()}, make([]byte, 10)
	chunk := object.ChunkID{Index: uint32(drawBoundaryNumber())}
	switch rand.N(7) {
	case 0:
		var reply wire.GetReply
		send(wire.MethodGet, &wire.GetRequest{Target: target, Key: drawBoundaryText(), Range: selected, IsHeadOnly: rand.N(2) == 0}, nil, &reply)
		keys = append(keys, reply.Entry.Key)
	case 1:
		send(wire.MethodGetChunk, &wire.GetChunkRequest{Target: target, Key: drawBoundaryText(), Chunk: chunk, Range: selected}, nil, nil)
	case 2:
		send(wire.MethodPutChunk, &wire.PutChunkRequest{Target: target, Key: drawBoundaryText(), Chunk: chunk, Checksum: object.ComputeChecksum(body)}, body, nil)
	case 3:
		var reply wire.ListReply
		send(wire.MethodList, &wire.ListRequest{Target: target, Prefix: drawBoundaryText(), Delimiter: drawBoundaryText(),
			StartAfter: drawBoundaryText(), Limit: int(drawBoundaryNumber())}, nil, &reply)
		for _, item := range reply.Items {
			keys = append(keys, item.Key)
		}
	case 4:
		var reply wire.InspectReply
		send(wire.MethodInspect, &wire.InspectRequest{PartitionID: partitionID, Prefix: drawBoundaryText(), StartAfter: drawBoundaryText(),
			Limit: int(drawBoundaryNumber()), IncludeTombstones: true}, nil, &reply)
		for _, row := range reply.Rows {
			keys = append(keys, row.Key)
		}
	case 5:
		send(wire.MethodLookup, &wire.LookupRequest{Name: drawBoundaryText(), PartitionID: partitionID, KnownVersion: target.ConfigVersion}, nil, nil)
	default:
		put := &wire.PutRequest{Target: target}
		put.Entry, body = drawBoundaryEntry(body)
		send(wire.MethodToken, &wire.TokenRequest{Target: target, Key: put.Entry.Key, Digest: put.Entry.ComputeDigest(body),
			Condition: wire.Condition{Kind: wire.ConditionKind(rand.N(6))}}, nil, &put.Token)
		if status.Code == wire.CodeOK {
			send(wire.MethodPut, put, body, nil)
		}
	}
	return status, keys
}

// A key that may write to one bucket neither stops a node, nor sees hidden entries or another bucket, nor keeps the
// copies from matching.
func TestBoundaryRequestsAreContained(t *testing.T) {
	c := startCluster(t)
	partitionIDs := append(c.createBuckets(), routing.SystemBucketID)
	pool := c.openPoolWithRight(bucketNames[0], adminapi.RightWrite)
	l := newLoad(t)
	for range 8 {
		l.addLoop(1, func() {
			partitionID := partitionIDs[rand.N(2)*rand.N(len(partitionIDs))]
			status, keys := sendBoundaryRequest(l.ctx, pool, pickRandom(c.nodes).Address, partitionID)
			c.countEvent("status " + status.Code.String())
			if partitionID != partitionIDs[0] && (status.Code == wire.CodeOK || status.Config != nil) {
				c.addViolation("a key without rights on bucket %s received %+v", partitionID, *status)
			}
			for _, key := range keys {
				if object.IsHiddenKey(key) {
					c.addViolation("a client received the hidden key %q", key)
				}
			}
		})
	}
	time.Sleep(time.Duration(*roundCount) * 2 * time.Second)
	l.stop()
	c.requirePromises("status ok", "status invalid request", "status access denied")
}

func TestForwardedPutWithNegativeSizeIsInvalid(t *testing.T) {
	c := startCluster(t)
	request := &wire.PutRequest{Target: wire.Target{PartitionID: c.createBuckets()[0], MayForward: true}, Entry: object.Entry{Key: "key", Size: math.MinInt64}}
	for range 20 { // The delay that depends on the size is computed only for a second attempt.
		for _, node := range c.nodes {
			err := c.sendRequest(c.pool, node.Address, wire.MethodPut, request, nil)
			require.Equal(t, wire.CodeInvalid, wire.GetCode(err), node.ID)
		}
	}
}
