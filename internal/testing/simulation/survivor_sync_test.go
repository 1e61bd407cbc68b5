package simulation

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

func formatKeyBody(key string) []byte { return bytes.Repeat([]byte("<"+key+">"), 8) }

// storeObject stores key with formatKeyBody on a, b and c. It bypasses the history, which does not know of lost writes.
func (s *scenario) storeObject(key string, isChunked bool) {
	body := formatKeyBody(key)
	entry, blob := dispatch.DescribeInlineBody(body), object.BlobID(md5.Sum(body))
	entry.Key, entry.Version = key, object.Version{Timestamp: 1}
	item := replica.Item{Entry: &entry, Body: body}
	if isChunked {
		entry.Extents, entry.Checksum, item.Body = []object.Extent{{Blob: blob, Size: entry.Size}}, 0, nil
	}
	for _, name := range []string{"a", "b", "c"} {
		if isChunked {
			require.NoError(s.t, s.getReplica(name).ApplyChunk(s.getConfig().Version, object.ChunkID{Blob: blob}, object.ComputeChecksum(body), body, object.BlobLifetime))
		}
		require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, item))
	}
}

// loseAllSources stops a and b, and starts c with an empty disk.
func (s *scenario) loseAllSources() {
	s.crashMachines("a", "b")
	s.getMachine("c").wipeDisk()
	s.startMachines("c")
	time.Sleep(2 * observationTime)
}

// requireStoredObject requires that c holds the object of storeObject.
func (s *scenario) requireStoredObject(key string) {
	s.t.Helper()
	survivor := s.getReplica("c")
	stored, body, err := s.getMachine("c").getNode().Store.ReadEntry(survivor.GetSourceID(), key, object.Range{})
	if err == nil && len(stored.Extents) > 0 {
		body, err = survivor.ReadChunk(object.ChunkID{Blob: stored.Extents[0].Blob}, object.Range{})
	}
	require.NoError(s.t, err)
	require.Equal(s.t, string(formatKeyBody(key)), string(body))
}

func TestSurvivorSyncContinuesAfterDamagedBody(t *testing.T) {
	const fillerCount = 2 * 3072 // Two feed pages, because a sync imports two pages at once.
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.storeObject("damaged", false)
		fillers := make([]replica.Item, fillerCount)
		for index := range fillers {
			fillers[index].Entry = &object.Entry{Key: fmt.Sprint("filler/", index), Version: object.Version{Timestamp: 1}}
		}
		for _, name := range []string{"a", "b", "c"} {
			require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, fillers...))
		}
		_, err := s.startMove("e", s.partitionID, "c", "d", time.Hour)
		require.NoError(s.t, err)
		s.waitForCondition("d has copied all objects", func() bool {
			return s.getReplica("d") != nil && s.getReplica("d").GetSummary().ObjectCount > fillerCount
		})
		expectedCount := s.getReplica("d").GetSummary().ObjectCount - 1
		s.loseAllSources()
		s.crashMachines("c")
		s.corruptBody("d", formatKeyBody("damaged"))
		s.startMachines("c")
		time.Sleep(2 * observationTime)
		for range 2 {
			_, err = s.runForceRecoverCommand("")
			require.ErrorContains(s.t, err, `"damaged"`)
			require.Equal(s.t, expectedCount, s.getReplica("c").GetSummary().ObjectCount)
		}
		result, err := s.runForceRecoverCommand("c")
		require.NoError(s.t, err)
		require.Contains(s.t, result.Warning, `"damaged"`)
	})
}

func TestSurvivorSyncsFromSplitDestinations(t *testing.T) {
	keys := []string{"k/inline", "k/chunked", "k/chunked-intact"}
	for name, injectFault := range map[string]func(*scenario){
		"no fault":                func(*scenario) {},
		"first destination fails": func(s *scenario) { s.blockSyncs("c", "i") },
		"each destination has a damaged body": func(s *scenario) {
			s.flipBodyBit("i", formatKeyBody("k/chunked"))
			s.flipBodyBit("j", formatKeyBody("k/chunked-intact"))
			s.flipBodyBit("k", formatKeyBody("k/chunked-intact"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				s.waitForRegistration()
				for _, key := range keys {
					s.storeObject(key, key != "k/inline")
				}
				s.stopSplitBefore(routing.SplitJoint)
				s.loseAllSources()
				injectFault(s)
				_, err := s.runForceRecoverCommand("")
				require.Equal(s.t, name == "first destination fails", err != nil, "%v", err)
				for _, key := range keys {
					s.requireStoredObject(key)
				}
				if err != nil {
					_, err = s.runForceRecoverCommand("c")
					require.NoError(s.t, err)
				}
			})
		})
	}
}
