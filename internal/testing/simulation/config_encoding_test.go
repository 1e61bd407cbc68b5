package simulation

import (
	"crypto/md5"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// replaceBody replaces the body of key in the copy of partitionID on name, and keeps its version.
func (s *scenario) replaceBody(name string, partitionID routing.PartitionID, key string, transform func([]byte) []byte) {
	s.t.Helper()
	running := s.getMachine(name).getNode()
	sourceID := running.Replicas.GetReplica(partitionID).GetSourceID()
	stored, body, err := running.Store.ReadEntry(sourceID, key, object.Range{})
	require.NoError(s.t, err)
	entry, body := stored.Entry, transform(body)
	entry.Size, entry.Checksum, entry.MD5 = int64(len(body)), object.ComputeChecksum(body), md5.Sum(body)
	require.NoError(s.t, running.Store.Update(func(transaction *storage.Transaction) error { return transaction.RemoveEntry(sourceID, key) }))
	require.NoError(s.t, running.Store.Update(func(transaction *storage.Transaction) error {
		_, err := transaction.PutEntry(sourceID, &entry, body)
		return err
	}))
}

// appendField returns an encoded config as a release with one more field encodes it.
func (s *scenario) appendField(encoded []byte) []byte {
	fieldCount, fields, err := msgp.ReadArrayHeaderBytes(encoded)
	require.NoError(s.t, err)
	return msgp.AppendNil(append(msgp.AppendArrayHeader(nil, fieldCount+1), fields...))
}

// R9: after an upgrade, the sources hold one config in the encodings of different releases.
func TestMoveCommitsWithConfigsOfTwoEncodings(t *testing.T) {
	t.Run("history", func(t *testing.T) {
		runScenario(t, func(s *scenario) {
			key := fmt.Sprintf("%s%016x", object.HistoryPrefix, s.getConfig().Version)
			s.replaceBody("b", s.partitionID, key, s.appendField)
			s.replaceBody("c", s.partitionID, key, func(body []byte) []byte { return s.appendField(s.appendField(body)) })
			s.beginMove("a", "d")
			s.waitForSources("bcd")
		})
	})
	t.Run("directory record", func(t *testing.T) {
		runScenario(t, func(s *scenario) {
			_, err := s.proposeLabel("e", "recorded")
			require.NoError(s.t, err)
			s.healCluster()
			key, encoded := routing.ConfigKeyPrefix+s.partitionID.String(), wire.Encode(s.getConfig())
			for _, name := range systemNames {
				encoded = s.appendField(encoded)
				s.replaceBody(name, routing.SystemBucketID, key, func([]byte) []byte { return encoded })
			}
			_, err = s.startMove("e", routing.SystemBucketID, "f", "d", 0)
			require.NoError(s.t, err)
			s.waitForCondition("the system bucket has moved", func() bool {
				s.observeMachines()
				config := s.monitor.getNewestByID(routing.SystemBucketID)
				return formatSources(config) == "ghd" && !config.IsMoving()
			})
		})
	})
}
