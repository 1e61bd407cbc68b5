package frontend

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// reportRecipient is a Transport to one slow node.
type reportRecipient struct {
	rpc.Transport
	reports      slowReports
	requestCount int
}

func (r *reportRecipient) Send(_ string, request rpc.Request, done func(rpc.Response, error)) {
	r.requestCount++
	reply, err := r.reports.serveReport(context.Background(), nil, new(msgp.Raw(request.Header)))
	done(wire.EncodeResponse(&reply, err), nil)
}

func TestSlowNodeReceivesFewReportsFromManyPeers(t *testing.T) {
	const peerCount, roundCount = 100, 120
	for isLoaded, expectedCount := range map[bool]int{false: maxSlowReporterCount, true: 0} {
		bubble.Run(t, func(t *testing.T) {
			recipient, peers := new(reportRecipient), make([]slowReports, peerCount)
			recipient.reports.isLoaded.Store(isLoaded)
			for range roundCount {
				for index := range peers {
					peers[index].sendReport(recipient, "slow", "slow", rpc.Request{Header: fmt.Append(nil, index)})
				}
				require.Equal(t, expectedCount, recipient.reports.countReporters())
				time.Sleep(comparisonInterval)
			}
			require.Less(t, recipient.requestCount, peerCount*roundCount/6)
		})
	}
}
