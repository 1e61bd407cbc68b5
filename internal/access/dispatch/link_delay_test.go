package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// delayingLink always reports a recent slow response.
type delayingLink struct{ *limitedLink }

func (delayingLink) HasSlowResponseWithin(time.Duration) bool { return true }

func TestSlowLinkDelaysTheReportOfAnOutageWithinBounds(t *testing.T) {
	for expectedDuration, answer := range map[time.Duration]scriptedAnswer{
		(1 + maxRenewalCount) * DefaultTimeout: {isSilent: true},
		DefaultTimeout:                         refuseWith(wire.CodeUnavailable),
	} {
		runWithLink(t, 1e9, func(t *testing.T, cluster *fakeCluster, link *limitedLink, _ *Dispatcher) {
			dispatcher := New(Options{Transport: delayingLink{link}, Seeds: []string{"h"}})
			measureGet(t, dispatcher)
			cluster.script = func(sentRequest) scriptedAnswer { return answer }
			start := time.Now()
			_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{IsHeadOnly: true})
			require.Equal(t, wire.CodeUnavailable, wire.GetCode(err))
			require.Equal(t, expectedDuration, time.Since(start))
		})
	}
}

func TestOnlyASlowPacedPutRenewsOtherTimeouts(t *testing.T) {
	runWithLink(t, 1e9, func(t *testing.T, _ *fakeCluster, _ *limitedLink, dispatcher *Dispatcher) {
		put := &operation{dispatcher: dispatcher, call: &call{method: wire.MethodPut, isBulk: true}}
		put.link = dispatcher.beginLinkUse(put.call, time.Now())
		put.link.pacedLimit = 1
		put.recordPacedInlineBody()
		require.False(t, dispatcher.MayRenewTimeout(0))
		time.Sleep(2 * pacedTransitTime)
		put.recordPacedInlineBody()
		require.True(t, dispatcher.MayRenewTimeout(0))
	})
}

func TestTokenRequestWaitsWhileBodiesOfItsPartitionSucceed(t *testing.T) {
	runWithLink(t, 1e9, func(t *testing.T, _ *fakeCluster, _ *limitedLink, dispatcher *Dispatcher) {
		put := &operation{dispatcher: dispatcher, partition: new(partitionState), call: &call{method: wire.MethodPut, isBulk: true}}
		put.link = dispatcher.beginLinkUse(put.call, time.Now())
		put.link.pacedLimit = 1
		isRenewed := func(partition *partitionState) bool {
			token := &operation{dispatcher: dispatcher, partition: partition, renewalCount: maxRenewalCount, call: &call{method: wire.MethodToken, createdAt: time.Now()}}
			token.renewDeadline(t.Context())
			return token.call.deadline.After(time.Now())
		}
		time.Sleep(2 * pacedTransitTime)
		put.recordPacedInlineBody()
		require.True(t, isRenewed(put.partition))
		require.False(t, isRenewed(new(partitionState)))
		time.Sleep(2 * DefaultTimeout)
		require.False(t, isRenewed(put.partition))
	})
}
