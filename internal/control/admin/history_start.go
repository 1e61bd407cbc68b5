package admin

import (
	"time"

	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// computeHistoryStart returns Settings.HistoryStart for next, which replaces previous at the time now.
func computeHistoryStart(previous, next *routing.Settings, now time.Time) int64 {
	if !previous.IsVersioned() {
		if next.IsVersioned() {
			return now.UnixNano()
		}
		return 0
	}
	removed := lifecycle.Decode(previous.Lifecycle).SelectRemoved(lifecycle.Decode(next.Lifecycle))
	if retention := removed.FindRetention("", lifecycle.GetDay()); retention > 0 {
		return max(previous.HistoryStart, now.Add(-retention).UnixNano())
	}
	return previous.HistoryStart
}
