package standby

import (
	"github.com/reelhouse/reelstore/internal/control/assignment"
)

const (
	// maxSlotCount bounds the keys, and separately the archive rows and the chunks, that the workers of a node copy at a time. Each
	// takes a goroutine and a round trip to the origin. A lone worker gets 1,024.
	maxSlotCount = 1536
	// maxLongListingCount bounds the heads that compare full pages of archive rows at a time.
	maxLongListingCount = 96
	// minSlotCount of each kind remain for every worker, because a copy keeps its slot until it has succeeded.
	minSlotCount = 4
	// maxBufferedBytes bounds the chunks and archive rows that the workers of a node have in transit. It allows a lone worker
	// 780 MB/s over a round trip of 80 ms. The bodies of heads have a second budget of this size, because they wait for rows.
	maxBufferedBytes = 90 << 20
	// maxWrittenBytes bounds those of them that are being written to a standby. More would only fill the queues of its sources.
	maxWrittenBytes = 12 << 20
	// minWriteWeight is what a write without a large body takes of maxWrittenBytes.
	minWriteWeight = 16 << 10
)

// budgets bound the work of all workers of a node. A holder waits only for the budgets that are declared after its own.
type budgets struct {
	keySlots      *assignment.Budget
	headBytes     *assignment.Budget
	longListings  *assignment.Budget
	rowSlots      *assignment.Budget
	chunkSlots    *assignment.Budget
	bufferedBytes *assignment.Budget
	writtenBytes  *assignment.Budget
}

func newBudgets() budgets {
	slotLimits := assignment.Limits{Capacity: maxSlotCount, JobMinimum: minSlotCount}
	return budgets{
		keySlots:      assignment.NewBudget(slotLimits),
		headBytes:     assignment.NewBudget(assignment.Limits{Capacity: maxBufferedBytes, JobMinimum: 1}), // The chunks of a head's rows are retried.
		longListings:  assignment.NewBudget(assignment.Limits{Capacity: maxLongListingCount, JobMinimum: 1}),
		rowSlots:      assignment.NewBudget(slotLimits),
		chunkSlots:    assignment.NewBudget(slotLimits),
		bufferedBytes: assignment.NewBudget(assignment.Limits{Capacity: maxBufferedBytes}),
		writtenBytes:  assignment.NewBudget(assignment.Limits{Capacity: maxWrittenBytes}),
	}
}
