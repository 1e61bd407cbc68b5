package simulation

import (
	"fmt"
	"math"

	"github.com/reelhouse/reelstore/internal/tools/history"
)

// checkAbandonedOrder returns an error if a read shows that a write with an unknown outcome has
// overwritten a write that began after its client had given up (R7). Linearizability alone permits that.
func (m *monitor) checkAbandonedOrder() error {
	operations, writesByKey := m.history.Operations, map[[2]string][]*history.Operation{}
	for index := range operations {
		if write := &operations[index]; write.Kind != history.KindGet && (write.Outcome == history.OutcomeOK || write.Outcome == history.OutcomeUnknown) {
			name := [2]string{write.Bucket, write.Key}
			writesByKey[name] = append(writesByKey[name], write)
		}
	}
	for index := range operations {
		read := &operations[index]
		if read.Kind != history.KindGet || read.Outcome != history.OutcomeOK && read.Outcome != history.OutcomeNotFound {
			continue
		}
		if abandoned := m.findOvertakingWrite(read, writesByKey[[2]string{read.Bucket, read.Key}]); abandoned != nil {
			return fmt.Errorf("the abandoned write (%v) has overwritten a later one, as a read (%v) shows", abandoned, read)
		}
	}
	return nil
}

// findOvertakingWrite returns an abandoned write that explains the result of read, if no write in the right order does.
func (m *monitor) findOvertakingWrite(read *history.Operation, writes []*history.Operation) (abandoned *history.Operation) {
	lastStart := int64(math.MinInt64) // Of the writes that were acknowledged before read.
	for _, write := range writes {
		if write.Outcome == history.OutcomeOK && write.End < read.Start {
			lastStart = max(lastStart, write.Start)
		}
	}
	for _, write := range writes {
		if write.Value != read.Value || write.Start > read.End {
			continue
		}
		switch {
		case write.End >= lastStart:
			return nil
		case write.Outcome == history.OutcomeUnknown:
			abandoned = write
		}
	}
	return abandoned
}
