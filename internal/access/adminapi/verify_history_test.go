package adminapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// historyTransport adds the body of a history entry, by address, to each reply to an inspection.
type historyTransport struct {
	fakeTransport
	bodies map[string][]byte
}

func (h *historyTransport) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	h.fakeTransport.Send(address, request, func(response rpc.Response, err error) {
		if request.Method == wire.MethodInspect {
			response.Body = h.bodies[address]
		}
		done(response, err)
	})
}

func TestVerifyComparesDecodedConfigHistory(t *testing.T) {
	const partitionID = 7
	original := routing.Config{PartitionID: partitionID, Version: 2}
	forked, parent := original, original
	forked.Settings.Quota.MaxObjects, parent.PartitionID = 100, partitionID+1
	for name, test := range map[string]struct {
		body            []byte
		isMatchExpected bool
	}{
		"forked":           {wire.Encode(&forked), false},
		"another encoding": {append(wire.Encode(&original), 0), true},
		"parent's config":  {wire.Encode(&parent), true},
		"no body":          {nil, true},
	} {
		bubble.Run(t, func(t *testing.T) {
			transport := &historyTransport{bodies: map[string][]byte{"a": wire.Encode(&original), "b": test.body}}
			transport.serveAdmin = func(string, string) (any, error) {
				return newShowReply(adminapi.Config{PartitionID: partitionID, Sources: []adminapi.Source{{NodeID: "a", Address: "a"}, {NodeID: "b", Address: "b"}}}), nil
			}
			transport.listRows = func(address string) []wire.Row {
				return []wire.Row{{ListItem: wire.ListItem{Key: object.HistoryPrefix + "2"}, Checksum: object.ComputeChecksum(transport.bodies[address])}}
			}
			verification, err := adminapi.NewClient(transport, []string{"a"}).VerifyBucket(t.Context(), "clips", nil)
			require.NoError(t, err)
			require.Equal(t, test.isMatchExpected, verification.IsMatch, name)
		})
	}
}
