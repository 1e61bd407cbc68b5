package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxQuotaDelay covers the intervals of the reports of counts, of the leader's polls and of its checks of quotas.
const maxQuotaDelay = 25 * time.Second

func (s *scenario) setQuota(maxBytes, maxObjects int64) {
	s.t.Helper()
	_, err := s.newAdminVia("e").SetQuota(s.t.Context(), adminapi.QuotaRequest{Name: mainBucket, MaxBytes: &maxBytes, MaxObjects: &maxObjects})
	require.NoError(s.t, err)
}

// requirePutCode writes size bytes to key, once every copy has stored the earlier writes.
func (s *scenario) requirePutCode(expected wire.Code, key string, size int) {
	s.t.Helper()
	time.Sleep(time.Second)
	body := []byte(strings.Repeat("x", size))
	entry := dispatch.DescribeInlineBody(body)
	entry.Key = key
	_, err := s.getMachine("e").getNode().Dispatcher.Write(s.t.Context(), mainBucket, &entry, body, dispatch.WriteOptions{})
	require.Equal(s.t, expected, wire.GetCode(err), "%d bytes to key %q: %v", size, key, err)
}

func TestQuotaRefusesOnlyGrowth(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.setQuota(100, 2)
		s.requirePutCode(wire.CodeQuotaExceeded, "a", 101)
		s.requirePutCode(wire.CodeOK, "a", 60)
		s.requirePutCode(wire.CodeQuotaExceeded, "b", 41)
		s.requirePutCode(wire.CodeOK, "b", 10)
		s.requirePutCode(wire.CodeQuotaExceeded, "c", 1)
		s.requirePutCode(wire.CodeOK, "b", 40)
		s.requirePutCode(wire.CodeQuotaExceeded, "b", 41)

		s.setQuota(50, 0)
		s.requirePutCode(wire.CodeOK, "b", 30)
		s.writeText("e", "a", "")
		s.requirePutCode(wire.CodeOK, "c", 10)

		require.NoError(t, s.newAdminVia("e").SetVersioning(s.t.Context(), adminapi.VersioningRequest{Name: mainBucket}))
		s.requirePutCode(wire.CodeOK, "c", 6)
		s.requirePutCode(wire.CodeQuotaExceeded, "c", 5) // Both versions of the key count.
		s.writeText("e", "c", "")
		s.setQuota(0, 0)
		s.requirePutCode(wire.CodeOK, "c", 1000)
	})
}

func TestQuotaCoversAllPartitions(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.setQuota(100, 0)
		s.requirePutCode(wire.CodeOK, "a", 10)
		s.requirePutCode(wire.CodeOK, "x", 70)
		s.completeSplit(splitPoint, childSourceNames)
		stateVersion := s.getConfig().StateVersion
		time.Sleep(maxQuotaDelay)
		require.Equal(t, stateVersion, s.getConfig().StateVersion, "the rows that the split has moved were counted twice")

		s.requirePutCode(wire.CodeOK, "b", 20)
		for _, isReached := range []bool{true, false} {
			time.Sleep(maxQuotaDelay)
			for _, key := range []string{"c", "y"} {
				require.Equal(t, routing.Quota{MaxBytes: 100, HasReachedBytes: isReached}, s.getOwner(key).Settings.Quota)
				s.requirePutCode(map[bool]wire.Code{true: wire.CodeQuotaExceeded}[isReached], key, 1)
			}
			s.writeText("e", "b", "")
		}
	})
}

func TestQuotaBlocksNoReadOrDeleteDuringImport(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		require.NoError(s.t, s.setVersioning("e", mainBucket, routing.VersioningEnabled))
		s.setQuota(1, 1)
		store := s.newSimulatedStore(object.ChunkSize+1, lowerKey, "deleted", testKey)
		s.startImport(s.t)
		s.requireContents(store.contents[lowerKey], store.contents[testKey])
		require.NoError(s.t, s.newClientVia(time.Second).writeObject(write{bucket: mainBucket, key: "deleted"}))
		s.requirePutCode(wire.CodeQuotaExceeded, "added", 1)
		require.Equal(s.t, adminapi.ImportDone, s.finishImport(s.t, store).State)
	})
}
