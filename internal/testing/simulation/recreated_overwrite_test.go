package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// R13: the client of a delayed write may have deleted the key with the earlier bucket.
func TestFirstWriteIntoRecreatedBucketCountsAsOverwrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		errAbandoned, dispatcher := errors.New("the client has closed its connection"), s.newClientVia(stepTimeout).dispatcher
		options := dispatch.WriteOptions{BeforeOverwrite: func(object.Version, time.Time) error { return errAbandoned }}
		_, err := dispatcher.CreateToken(s.t.Context(), mainBucket, &object.Entry{Key: testKey}, options)
		require.NoError(s.t, err)
		require.NoError(s.t, s.deleteBucket("e", s.partitionID))
		_, err = s.createBucket("e", mainBucket, []string{"a", "b", "c"})
		require.NoError(s.t, err)
		_, err = dispatcher.Write(s.t.Context(), mainBucket, &object.Entry{Key: testKey}, nil, options)
		require.ErrorIs(s.t, err, errAbandoned)
	})
}
