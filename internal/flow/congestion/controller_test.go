package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var startTime = time.Unix(1_000_000, 0)

// recordDelay records two answers at now that have waited for delay in a queue.
func recordDelay(node *Node, delay time.Duration, now time.Time) {
	for range 2 {
		node.RecordSample(Sample{SentAt: now.Add(-delay - serviceAllowance)}, now)
	}
}

func TestHedgeLeavesASlowNodeButNotASharedQueue(t *testing.T) {
	controller := new(Controller)
	slow, equallySlow, fast := controller.GetNode("a"), controller.GetNode("b"), controller.GetNode("c")
	recordDelay(slow, 100*time.Millisecond, startTime)
	recordDelay(equallySlow, 100*time.Millisecond, startTime)
	recordDelay(fast, 0, startTime)
	hedge := Attempt{IsHedge: true, WaitDuration: 150 * time.Millisecond, Awaited: slow}
	require.Equal(t, Wait, equallySlow.CheckAttempt(hedge, startTime))
	require.Equal(t, Send, fast.CheckAttempt(hedge, startTime))
	require.Equal(t, Send, equallySlow.CheckAttempt(Attempt{}, startTime), "a first attempt")
	hedge.IsDial = true
	require.Equal(t, Wait, fast.CheckAttempt(hedge, startTime))
	require.Equal(t, Send, fast.CheckAttempt(hedge, startTime.Add(clusterSampleLifetime+1)))
}

func TestOvertakenAnswerIsNoQueue(t *testing.T) {
	node := new(Controller).GetNode("a")
	recordDelay(node, 0, startTime)
	recordDelay(node, time.Second, startTime)
	require.Zero(t, node.estimateDelay(startTime))
}

func TestOneLateAnswerIsNoQueue(t *testing.T) {
	node := new(Controller).GetNode("a")
	node.RecordSample(Sample{SentAt: startTime.Add(-time.Second)}, startTime)
	require.Zero(t, node.estimateDelay(startTime))
	require.Zero(t, node.estimateDelay(startTime.Add(2*freshSampleLifetime)))
}

func TestPromptDialReplacesAnOldDelay(t *testing.T) {
	node, now := new(Controller).GetNode("a"), startTime.Add(2*freshSampleLifetime)
	recordDelay(node, 500*time.Millisecond, startTime)
	require.Equal(t, 500*time.Millisecond, node.estimateDelay(now))
	node.RecordSample(Sample{SentAt: now.Add(-serviceAllowance), IsDial: true}, now)
	require.Zero(t, node.estimateDelay(now))
}

func TestSilentNodeGetsOnlyProbesUntilItAnswers(t *testing.T) {
	controller := new(Controller)
	silent, now := controller.GetNode("a"), startTime.Add(time.Second)
	for range minNodeSilenceCount {
		silent.RecordAttempt(Attempt{}, startTime)
	}
	hedge := Attempt{IsHedge: true, WaitDuration: time.Second, Awaited: controller.GetNode("b")}
	require.Equal(t, Send, silent.CheckAttempt(hedge, now))
	silent.RecordAttempt(hedge, now)
	require.Equal(t, Divert, silent.CheckAttempt(hedge, now))
	require.Equal(t, Send, silent.CheckAttempt(hedge, now.Add(maxProbeInterval)))
	silent.RecordAnswer()
	require.Equal(t, Send, silent.CheckAttempt(hedge, now))
}

func TestDialRateFallsWithTheDelayAndRecoversGradually(t *testing.T) {
	node, now := new(Controller).GetNode("a"), startTime
	countDials := func(delay, duration time.Duration) (dialCount int) {
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Millisecond) {
			if recordDelay(node, delay, now); node.ReserveDial(now) {
				dialCount++
			}
		}
		return dialCount
	}
	require.Equal(t, 1000, countDials(0, time.Second))
	countDials(100*time.Millisecond, time.Second)
	require.InDelta(t, 100, countDials(100*time.Millisecond, time.Second), 1)
	countDials(400*time.Millisecond, time.Second)
	require.InDelta(t, 6, countDials(400*time.Millisecond, time.Second), 1)
	require.Less(t, countDials(0, 500*time.Millisecond), 20)
	countDials(0, 2*time.Second)
	require.Equal(t, 1000, countDials(0, time.Second))
}
