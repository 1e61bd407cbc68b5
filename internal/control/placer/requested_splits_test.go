package placer_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func (m memoryTable[Record]) List() []*Record { return slices.Collect(maps.Values(m)) }

// splitFixture has one bucket with a requested split.
type splitFixture struct {
	*fixture
	bucketID     routing.PartitionID
	splits       memoryTable[placer.SplitRecord]
	refreshDelay time.Duration
	// beforeProposal runs after the pass has planned a proposal, and may fail it.
	beforeProposal func() error
	isCancelled    bool // In the system bucket. The next refresh removes the record.
}

func runWithRequestedSplit(t *testing.T, test func(f *splitFixture)) {
	bubble.Run(t, func(t *testing.T) {
		f := &splitFixture{fixture: newFixture(t, 7, 16), beforeProposal: func() error { return nil }}
		f.bucketID = f.addBuckets(1, "n0", "n1", "n2")
		f.splits = memoryTable[placer.SplitRecord]{f.bucketID.String(): {BucketID: f.bucketID, Revision: 1, Points: []string{"k"}}}
		f.options.Splits = f.splits
		f.options.RefreshDirectory = func(ctx context.Context) error {
			if f.isCancelled {
				clear(f.splits)
			}
			return clock.Sleep(ctx, f.refreshDelay)
		}
		f.options.Propose = func(ctx context.Context, partitionID routing.PartitionID, plan func(*routing.Config) (*routing.Config, error)) (*routing.Config, error) {
			if err := f.beforeProposal(); err != nil {
				return nil, err
			}
			return f.proposeConfig(ctx, partitionID, plan)
		}
		f.Placer = placer.New(f.options)
		test(f)
	})
}

func (f *splitFixture) isSplittingAfterPass() bool {
	f.RunPass(f.Context())
	return f.configs[f.bucketID].IsSplitting()
}

func (f *splitFixture) shouldMoveYield() bool {
	return f.ShouldYieldToSplit(f.Context(), f.configs[f.bucketID], func() {})
}

func TestRequestedSplitStartsWhileSettingsChange(t *testing.T) {
	runWithRequestedSplit(t, func(f *splitFixture) {
		f.beforeProposal = func() error {
			f.configs[f.bucketID] = f.configs[f.bucketID].ChangeSettings(routing.Settings{IsPublicRead: true})
			return nil
		}
		require.True(f, f.isSplittingAfterPass())
	})
}

func TestSplitThatIsCancelledDuringThePassDoesNotStart(t *testing.T) {
	for _, refreshDelay := range []time.Duration{0, time.Hour} {
		runWithRequestedSplit(t, func(f *splitFixture) {
			f.beforeProposal = func() error {
				f.isCancelled, f.refreshDelay, f.configs[f.bucketID] = refreshDelay == 0, refreshDelay, f.configs[f.bucketID].CreateSuccessor()
				return nil
			}
			require.False(f, f.isSplittingAfterPass(), "refresh delay %v", refreshDelay)
			require.EqualValues(f, 2, f.configs[f.bucketID].Version)
		})
	}
}

func TestRequestedSplitStartsWhileSystemBucketIsSlow(t *testing.T) {
	runWithRequestedSplit(t, func(f *splitFixture) {
		f.refreshDelay = 3 * time.Second
		require.True(f, f.isSplittingAfterPass())
	})
}

func TestMoveYieldsToSplitWhateverTheLastPassDid(t *testing.T) {
	runWithRequestedSplit(t, func(f *splitFixture) {
		assert.True(f, f.shouldMoveYield(), "this node has run no pass")

		f.refreshDelay = time.Hour
		require.False(f, f.isSplittingAfterPass())
		assert.False(f, f.shouldMoveYield(), "no split starts without the system bucket")
		f.refreshDelay = 0
		assert.True(f, f.shouldMoveYield(), "the last pass missed the system bucket")

		f.beforeProposal = func() error { return errors.New("timeout") }
		require.False(f, f.isSplittingAfterPass())
		assert.True(f, f.shouldMoveYield(), "the last proposal failed")
	})
}

func TestMoveYieldsToThreeRepetitionsOfAnAbortedSplit(t *testing.T) {
	runWithRequestedSplit(t, func(f *splitFixture) {
		for abortCount := 1; abortCount <= 4; abortCount++ {
			require.True(f, f.isSplittingAfterPass())
			aborted, err := f.configs[f.bucketID].AbortSplit("a source of the child restarted", time.Now().UnixNano())
			require.NoError(f, err)
			f.configs[f.bucketID] = aborted
			for range 2 {
				require.False(f, f.isSplittingAfterPass())
				require.Equal(f, abortCount <= 3, f.shouldMoveYield(), "after %d aborts", abortCount)
				time.Sleep(time.Second)
			}
		}
	})
}
