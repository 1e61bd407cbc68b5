package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// Each batch waits for the bandwidth limit for several settings intervals.
func TestLimitedTransferContinuesAcrossChangesOfSettings(t *testing.T) {
	const totalBytes, burstBytes, bytesPerSecond = 4 << 20, 3 << 19, 100 << 10
	const minDuration = (totalBytes - burstBytes) / bytesPerSecond * time.Second
	for name, startTransfer := range map[string]func(s *scenario, putObjects func()) (isDone func() bool){
		"move": func(s *scenario, putObjects func()) func() bool {
			putObjects()
			s.getMachine("d").getNode().Puller.SetBandwidthLimit(bytesPerSecond)
			s.beginMove("a", "d")
			return func() bool { return !s.getConfig().IsMoving() && formatSources(s.getConfig()) == "bcd" }
		},
		"split": func(s *scenario, putObjects func()) func() bool {
			putObjects()
			s.getMachine("d").getNode().Puller.SetBandwidthLimit(bytesPerSecond)
			s.beginSplit(splitPoint, "dei")
			return func() bool { return !s.getOwner(splitPoint).IsRoot() }
		},
		"refill": func(s *scenario, putObjects func()) func() bool {
			putObjects()
			s.getMachine("a").wipeDisk()
			s.startMachines("a")
			s.getMachine("a").getNode().Puller.SetBandwidthLimit(bytesPerSecond)
			s.waitForRecovering("a")
			return func() bool { return !s.getConfig().FindSource("a").IsRecovering }
		},
		"anti-entropy": func(s *scenario, putObjects func()) func() bool {
			s.getMachine("a").getNode().Puller.SetBandwidthLimit(bytesPerSecond)
			s.isolateMachines("a")
			putObjects()
			time.Sleep(stepTimeout) // The coordinators' calls to the isolated source time out.
			s.removeFaults()
			return func() bool { return s.getReplica("a").GetSummary().ByteCount >= totalBytes }
		},
	} {
		for _, objectBytes := range []int{object.MaxInlineSize / 2, object.ChunkSize} {
			t.Run(fmt.Sprintf("%s with objects of %d bytes", name, objectBytes), func(t *testing.T) {
				runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
					s := startSizedScenario(t, setCluster, 9)
					isDone := startTransfer(s, func() {
						writer := s.newClientVia(commandTimeout)
						for index := range totalBytes / objectBytes {
							key := fmt.Sprint(testKey, index)
							require.NoError(s.t, writer.writeObject(write{bucket: mainBucket, key: key, content: s.contents.createContent(key, objectBytes, false)}))
						}
					})
					defer s.changeSettingsRepeatedly()()
					startedAt := time.Now()
					require.NoError(s.t, waitUntil(minDuration+stepTimeout, func() error {
						if !isDone() {
							return fmt.Errorf("the %s has not ended under %v", name, s.getConfig())
						}
						return nil
					}))
					require.Greater(s.t, time.Since(startedAt), minDuration-time.Second, "the transfer exceeded the bandwidth limit")
				})
			})
		}
	}
}

// The backfill's timeout spans a change of settings, so the version under which it started already has a successor.
func TestWindowIsExtendedWhileSettingsChange(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putLargeObjects(testKey, 32)
		s.getMachine("d").getNode().Puller.SetBandwidthLimit(1 << 10)
		s.beginMove("a", "d")
		defer s.changeSettingsRepeatedly()()
		s.waitForCondition("the window is extended", func() bool { return s.getConfig().FindSource("d").WriteFrom > time.Now().UnixNano() })
	})
}
