package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A revocation holds once the command succeeds. Until then it names the nodes that may still accept the key.
func TestRevocationFailsUntilCutOffGroupHasIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		accessKey := s.createKey(mainBucket, adminapi.RightWrite).AccessKey
		time.Sleep(time.Second) // The key reaches c and d.
		isolation := s.isolateMachines("c", "d")
		for range 2 {
			require.ErrorContains(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey), "[c d]")
			s.requireRevokedOn(accessKey, "a", "b", "e", "f", "g", "h")
			time.Sleep(observationTime)
		}
		isolation.releaseMessages()
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey))
		s.requireRevokedOn(accessKey, s.names...)
	})
}

func (s *scenario) requireRevokedOn(accessKey string, names ...string) {
	s.t.Helper()
	for _, name := range names {
		_, isFound := s.getMachine(name).getNode().Directory.AccessKeys.Get(accessKey)
		require.False(s.t, isFound, "node %s has the revoked key", name)
	}
}

func TestClientDeliversRevocationToCutOffNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		accessKey := s.createKey(mainBucket, adminapi.RightWrite).AccessKey
		s.isolateMachines("c", "d")
		transport := s.newKeyTransport(accessKeyID)
		forged := adminapi.SignedRevocation{Tombstone: wire.Encode(&object.Entry{Key: "key/" + accessKey, IsTombstone: true, Version: object.Version{Timestamp: 1 << 62}})}
		err := adminapi.Send(s.t.Context(), transport, "d", time.Second, adminapi.Envelope{Operation: adminapi.OperationDeliverRevocation}, forged, nil)
		require.ErrorContains(s.t, err, "not issued by this cluster")
		require.NoError(s.t, adminapi.NewClient(transport, []string{"f"}).RevokeKey(s.t.Context(), accessKey))
		s.requireRevokedOn(accessKey, "c", "d")
	})
}

func TestRevocationReachesRemovedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		firstKey, secondKey := s.createKey(mainBucket, adminapi.RightWrite).AccessKey, s.createKey(mainBucket, adminapi.RightRead).AccessKey
		s.requireDrained("d")
		require.NoError(s.t, s.newAdminVia("f").RemoveNode(s.t.Context(), "d"))
		s.blockDirectoryFeed("d")
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), firstKey))
		s.requireRevokedOn(firstKey, "d")
		s.crashMachines("d")
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), secondKey))
	})
}
