package replication

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/background"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func createBackfillOnBusyNode() transfer {
	budget := background.NewBudget(background.Options{ProcessorCount: 1, Now: time.Now})
	budget.SetUtilization(1)
	return NewPuller(nil, nil, nil, budget).newBackfill(nil, &routing.Config{PartitionID: routing.SystemBucketID + 1}, 0, new(regulator))
}

func measureBudgetWaits(t *testing.T, paced transfer, byteCount int) time.Duration {
	start := time.Now()
	for range 1000 {
		require.NoError(t, paced.waitForBudget(t.Context(), byteCount))
	}
	return time.Since(start)
}

func TestBusyNodeDelaysATransferInProportionToItsWork(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		require.Zero(t, measureBudgetWaits(t, createBackfillOnBusyNode(), minPacedBytes-1))
		delay := measureBudgetWaits(t, createBackfillOnBusyNode(), maxBatchBytes)
		require.InEpsilon(t, 4*delay, measureBudgetWaits(t, createBackfillOnBusyNode(), 4*maxBatchBytes), 0.01)

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, createBackfillOnBusyNode().waitForBudget(ctx, 8*maxBatchBytes), context.DeadlineExceeded)
	})
}

func TestUrgentTransfersDoNotWaitForTheBudget(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		repair, outpaced, system := createBackfillOnBusyNode(), createBackfillOnBusyNode(), createBackfillOnBusyNode()
		repair.window = nil
		outpaced.regulator.level.Store(1)
		system.config.PartitionID = routing.SystemBucketID
		for name, urgent := range map[string]transfer{"repair": repair, "outpaced by writes": outpaced, "system bucket": system} {
			require.Zero(t, measureBudgetWaits(t, urgent, maxBatchBytes), name)
		}
	})
}
