package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
)

// R18: among ten nodes, a and b are not always heartbeat partners of each other.
func TestQuorumThatIsCutOffFromAllOtherNodesKeepsServing(t *testing.T) {
	runUncheckedScenario(t, 10, func(s *scenario) {
		s.waitForRegistration()
		s.writeText("c", testKey, "before")
		s.isolateMachines("a", "b")
		time.Sleep(observationTime)
		body := []byte("cut off")
		entry := dispatch.DescribeInlineBody(body)
		entry.Key = testKey
		err := errNodeStopped
		if running := s.getMachine("a").getNode(); running != nil {
			_, err = running.Dispatcher.Write(s.t.Context(), mainBucket, &entry, body, dispatch.WriteOptions{})
		}
		knownbug.AllowFailure(s.t, "A quorum that is cut off from all its heartbeat partners can stop serving", func(t require.TestingT) { require.NoError(t, err) })
	})
}
