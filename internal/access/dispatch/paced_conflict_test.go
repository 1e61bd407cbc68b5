package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// pacedPutLink is a limitedLink that also carries inline puts.
type pacedPutLink struct{ *limitedLink }

func (l pacedPutLink) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	request.IsBulk = request.Method == wire.MethodPut
	l.limitedLink.Send(address, request, done)
}

func (l pacedPutLink) DropSlowRequests() { l.DropBulkConnections() }

// Each transit of the put takes longer than the timeout, and meanwhile another write wins the instance of its token.
func TestPacedPutTakesNewTokenAfterConflict(t *testing.T) {
	for name, lostTokenCount := range map[string]uint64{"one conflict": 1, "endless conflicts": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			runWithLink(t, 200e3, func(t *testing.T, cluster *fakeCluster, link *limitedLink, _ *Dispatcher) {
				cluster.script = func(sent sentRequest) scriptedAnswer {
					if sent.Method == wire.MethodPut && decodeRequest[wire.PutRequest](sent).Token.Version.Timestamp <= lostTokenCount {
						return refuseWith(wire.CodeConflict)
					}
					return scriptedAnswer{}
				}
				body, start := make([]byte, object.MaxInlineSize), time.Now()
				entry := DescribeInlineBody(body)
				entry.Key = "key"
				_, err := New(Options{Transport: pacedPutLink{link}, Seeds: []string{"h"}}).Write(t.Context(), testBucket, &entry, body, WriteOptions{})
				if lostTokenCount == 1 {
					require.NoError(t, err)
				} else {
					require.Equal(t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
					require.Less(t, time.Since(start), 2*maxPacedDuration)
				}
			})
		})
	}
}
