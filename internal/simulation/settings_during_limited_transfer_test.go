package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
)

// Each batch waits for the bandwidth limit for several settings intervals.
func TestLimitedTransferContinuesAcrossChangesOfSettings(t *testing.T) {
	const objectCount, objectBytes, bytesPerSecond = 48, 64 << 10, 100 << 10
	const copyDuration = objectCount * objectBytes / bytesPerSecond * time.Second
	for name, startTransfer := range map[string]func(*scenario) (isDone func() bool){
		"move": func(s *scenario) func() bool {
			s.getMachine("d").getNode().Puller.SetBandwidthLimit(bytesPerSecond)
			s.beginMove("a", "d")
			return func() bool { return !s.getConfig().IsMoving() && formatSources(s.getConfig()) == "bcd" }
		},
		"split": func(s *scenario) func() bool {
			s.getMachine("d").getNode().Puller.SetBandwidthLimit(bytesPerSecond)
			s.beginSplit(splitPoint, "dei")
			return func() bool { return !s.getOwner(splitPoint).IsRoot() }
		},
		"refill": func(s *scenario) func() bool {
			s.getMachine("a").wipeDisk()
			s.startMachines("a")
			s.getMachine("a").getNode().Puller.SetBandwidthLimit(bytesPerSecond)
			s.waitForRecovering("a")
			return func() bool { return !s.getConfig().FindSource("a").IsRecovering }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
				s := startSizedScenario(t, setCluster, 9)
				for index := range objectCount {
					key := fmt.Sprint(testKey, index)
					require.NoError(s.t, s.newClientVia(commandTimeout).writeObject(write{bucket: mainBucket, key: key, content: s.contents.createContent(key, objectBytes, false)}))
				}
				isDone := startTransfer(s)
				stop := s.changeSettingsRepeatedly()
				err := waitUntil(copyDuration, func() error {
					if !isDone() {
						return fmt.Errorf("the %s has not ended under %v", name, s.getConfig())
					}
					return nil
				})
				stop()
				knownbug.ExpectFailure(s.t, "Changes of settings stall a transfer with a bandwidth limit", func(t require.TestingT) { require.NoError(t, err) })
			})
		})
	}
}
