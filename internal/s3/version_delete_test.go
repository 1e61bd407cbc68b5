package s3

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestDeleteOfVersionChecksClientIfItMayUndoLaterWrite(t *testing.T) {
	id := object.Version{CASCount: 1}
	for name, test := range map[string]struct {
		state      object.VersionState
		lastChange object.Version
		expected   error
	}{
		"absent":    {},
		"unchanged": {object.VersionState{ID: id}, id, nil},
		"tagged":    {object.VersionState{ID: id}, id.GetSuccessor(), errDelayedRequest},
		"null":      {object.VersionState{ID: id, IsNull: true}, id, errDelayedRequest},
	} {
		found := &dispatch.Object{LastChange: test.lastChange, Entry: object.Entry{Attributes: object.SetAttribute(nil, object.VersionStateAttribute, test.state.Encode())}}
		r := &request{server: &Server{options: Options{Clock: time.Now}}}
		require.Equal(t, test.expected, r.checkVersionDelete(found, writeCondition{}, func(object.Version, time.Time) error { return errDelayedRequest }), name)
	}
}
