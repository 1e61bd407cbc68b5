package standby

import (
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// adoptHistoryStart sets HistoryStart in the settings of a standby, which lacks the versions that its origin lacks.
func (s *Service) adoptHistoryStart(settings, origin *routing.Settings) {
	if s.options.Directory.GetClusterVersion() >= version.Cluster5 {
		settings.HistoryStart = max(settings.HistoryStart, origin.HistoryStart)
	}
}
