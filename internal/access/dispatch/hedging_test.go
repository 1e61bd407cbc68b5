package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func measureConditionalWrite(t *testing.T, dispatcher *Dispatcher) time.Duration {
	start, entry := time.Now(), DescribeInlineBody(testBody)
	entry.Key = "key"
	_, err := dispatcher.Write(t.Context(), testBucket, &entry, testBody, WriteOptions{Condition: wire.Condition{Kind: wire.IfAbsent}})
	require.NoError(t, err)
	return time.Since(start)
}

func TestPutIsHedgedAfterAnyNumberOfFastOnes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher, isNextSilent, putCount := cluster.createDispatcher(Options{}), false, 0
		cluster.script = func(sent sentRequest) (answer scriptedAnswer) {
			if sent.Method == wire.MethodPut {
				putCount++
				answer.isSilent, answer.delay, isNextSilent = isNextSilent, time.Duration(putCount)*time.Microsecond, false
			}
			return answer
		}
		for range 40 {
			for range 20 {
				measureConditionalWrite(t, dispatcher)
			}
			isNextSilent = true
			require.InDelta(t, minProposalHedgeDelay, measureConditionalWrite(t, dispatcher), float64(5*time.Millisecond))
			time.Sleep(2 * DefaultTimeout)
		}
	})
}

func TestPinnedClientSendsAPutToTheIssuerOfItsToken(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{PinConfig: func(*routing.Config) *routing.Config { return cluster.config }})
		for range 50 {
			measureConditionalWrite(t, dispatcher)
			requests := cluster.requests[len(cluster.requests)-2:]
			require.Equal(t, requests[0].address, requests[1].address)
		}
	})
}

func TestOnlyItsReporterWithdrawsAnUnreachableHint(t *testing.T) {
	dispatcher, now := New(Options{}), time.Now()
	served := dispatcher.getRoute(createConfig(t, 7, 1, "a", "b", "c"))
	silent, reporter, uninformed := served.servers[0], served.servers[1], served.servers[2]
	dispatcher.applyHints(served, reporter, &wire.Hints{Unreachable: routing.NewSet(0)}, now)
	dispatcher.applyHints(served, uninformed, nil, now)
	require.True(t, silent.isUnreachable(now))
	dispatcher.applyHints(served, reporter, nil, now)
	require.False(t, silent.isUnreachable(now))
}

func TestSourceThatTheQuorumNeedsIsHedgedLate(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.hints = &wire.Hints{Unreachable: routing.NewSet(0)}
		dispatcher := cluster.createDispatcher(Options{})
		for range 20 {
			measureGet(t, dispatcher)
		}
		cluster.takeRequests(wire.MethodGet)
		cluster.script = answerFrom(scriptedAnswer{delay: forbiddenHedgeDelay / 2}, "b", "c")
		measureGet(t, dispatcher)
		require.Len(t, cluster.takeRequests(wire.MethodGet), 1)
	})
}

func TestQuietClientKeepsItsDialsAfterPromptAnswers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		transport := disconnectingTransport{&connection{cluster: cluster}}
		dispatcher := New(Options{Transport: transport, Seeds: []string{"h"}, ConnectionLimit: 3})
		measureGet(t, dispatcher)
		for range 4 {
			answered := cluster.takeRequests(wire.MethodGet)
			time.Sleep(2 * time.Second)
			cluster.mutex.Lock()
			cluster.script = answerFrom(scriptedAnswer{isSilent: true}, answered[len(answered)-1].address)
			cluster.mutex.Unlock()
			require.Less(t, measureGet(t, dispatcher), longSilence/4)
		}
		time.Sleep(DefaultTimeout)
	})
}

func TestReportedNodeIsAvoidedUntilAReplyFindsTheReportExpired(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.hints = &wire.Hints{SilentNodes: []wire.SilenceReport{{Address: "a", AgeMillis: 100}}}
		dispatcher := cluster.createDispatcher(Options{})
		countReads := func(count int) int {
			for range count {
				measureGet(t, dispatcher)
			}
			return countByAddress(cluster.takeRequests(wire.MethodGet))["a"]
		}
		require.Zero(t, countReads(100))
		cluster.hints = nil
		require.Zero(t, countReads(100))
		time.Sleep(2 * silenceReportLifetime)
		require.True(t, dispatcher.getServer("a").isUnreachable(time.Now()))
		require.Positive(t, countReads(100))
	})
}

func TestCirculatingSilenceReportsExpireAndAreBounded(t *testing.T) {
	const transitTime = 10 * time.Millisecond
	sender, receiver, start := New(Options{}), New(Options{}), time.Now()
	for _, address := range []string{"a", "b", "c", "d", "e", "f"} {
		sender.ReportSilentNode(address, start)
	}
	now := start
	for ; len(sender.ListSilentNodes(now)) > 0; now = now.Add(transitTime) {
		require.LessOrEqual(t, now.Sub(start), silenceReportLifetime)
		require.Len(t, sender.ListSilentNodes(now), maxSilentNodeCount)
		receiver.applySilenceReports(&wire.Hints{SilentNodes: sender.ListSilentNodes(now)}, now, now.Add(transitTime))
		sender, receiver = receiver, sender
	}
	require.Greater(t, now.Sub(start), silenceReportLifetime/2)
}
