package server

import (
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
)

// sourceReader implements clockskew.SourceReader.
type sourceReader struct {
	*directory.Directory
	*coordinator.Coordinator
}
