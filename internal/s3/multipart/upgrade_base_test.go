package multipart

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// runWithLegacyBucket is runWithCluster with a bucket of disk format 2.
func runWithLegacyBucket(t *testing.T, test func(f *fixture)) {
	runWithCluster(t, func(f *fixture) {
		_, err := f.node.Reconfigurer.Propose(f.Context(), f.getBucketConfig().PartitionID, func(current *routing.Config) (*routing.Config, error) {
			successor := current.CreateSuccessor()
			successor.Epoch = 0
			return successor, nil
		})
		require.NoError(f, err)
		time.Sleep(time.Second)
		test(f)
	})
}

// runInBothEpochs runs test with the upgrade base and, unless -short is set, without it.
func runInBothEpochs(t *testing.T, test func(f *fixture)) {
	t.Run("epoch 0", func(t *testing.T) { runWithLegacyBucket(t, test) })
	if !testing.Short() {
		t.Run("epoch 1", func(t *testing.T) { runWithCluster(t, test) })
	}
}

func (f *fixture) getBucketConfig() *routing.Config {
	cached, err := f.node.Dispatcher.GetConfig(f.Context(), testBucket)
	require.NoError(f, err)
	return f.node.Replicas.GetReplica(cached.PartitionID).GetConfig()
}

func TestLegacyDecisionIsNotRepeatedAfterConditionalPut(t *testing.T) {
	for _, key := range legacyKeys {
		runInBothEpochs(t, func(f *fixture) {
			legacy := f.prepareLegacyCompleteOfKey(key, createTimestampedToken())
			legacy.storeDecision()
			f.putObject(key, "later", ifPresent)
			_, err := f.Complete(f.Context(), legacy.upload.Name, legacy.parts, blind)
			require.NoError(f, err)
			require.Equal(f, "later", f.readObject(key))
		})
	}
}

func TestCreationFailsAfterLegacyDecisionToCreate(t *testing.T) {
	for _, key := range legacyKeys {
		runInBothEpochs(t, func(f *fixture) {
			f.prepareLegacyCompleteOfKey(key, f.createConditionalToken()).storeDecision()
			_, err := f.Dispatcher.CreateToken(f.Context(), testBucket, &object.Entry{Key: key}, ifAbsent.Write)
			require.Equal(f, wire.CodePreconditionFailed, wire.GetCode(err), "key %q: %v", key, err)
		})
	}
}

func TestBypassedLegacyDecisionIsReopenedAfterConditionalPut(t *testing.T) {
	runInBothEpochs(t, func(f *fixture) {
		f.putConditionalObject("bypassing")
		legacy := f.prepareLegacyComplete(createTimestampedToken())
		legacy.storeDecision()
		f.putObject("key", "later", ifPresent)
		_, err := f.Complete(f.Context(), legacy.upload.Name, legacy.parts, blind)
		require.NoError(f, err)
		require.Equal(f, "a", f.readObject("key"))
	})
}
