package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// writeTimestampedOn is writeOn for an entry that R7 has not chosen, such as a hidden entry or an object of disk format 2.
// No acceptor has its value.
func (s *scenario) writeTimestampedOn(w write, holders ...string) *content {
	s.t.Helper()
	block := s.network.dropMessages(matchRequests(wire.MethodReplicate), matchBucket(s.partitionID), func(m *message) bool { return !slices.Contains(holders, m.to) })
	defer block.releaseMessages()
	writer := s.newClientVia(time.Second, holders[0])
	entry, inline, err := writer.uploadContent(s.t.Context(), w)
	require.NoError(s.t, err)
	operation := writer.beginWrite(w)
	entry.Key, entry.Version, entry.ModifiedAt = w.key, object.Version{Timestamp: uint64(operation.Start), OperationID: 1}, operation.Start
	ctx, cancel := context.WithTimeout(s.t.Context(), 200*time.Millisecond)
	defer cancel()
	err = s.getMachine(holders[0]).getNode().Reconfigurer.Coordinator.WriteVersioned(ctx, s.getReplica(holders[0]).GetConfig(), replica.Item{Entry: &entry, Body: inline})
	if writer.endOperation(operation, err); len(holders) == 1 {
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(err), "write to one copy: %v", err)
	} else {
		require.NoError(s.t, err)
	}
	time.Sleep(10 * time.Millisecond) // The requests that the acknowledgement did not wait for.
	return w.content
}
