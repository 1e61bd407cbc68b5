package frontend

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestWriteRightPublishesOnlyByOwnershipAndNeverRestores(t *testing.T) {
	writer := directory.Caller{Key: &directory.AccessKey{Rights: map[string]directory.Right{directory.AllBuckets: directory.RightWrite}}}
	publicPut := &wire.PutRequest{Entry: object.Entry{Attributes: []object.Attribute{{Name: object.ACLAttribute, Value: object.PublicReadACL}}}}
	for ownership, mayPublish := range map[routing.Ownership]bool{routing.OwnershipUnset: false, routing.OwnershipEnforced: false,
		routing.OwnershipPreferred: true, routing.OwnershipObjectWriter: true} {
		config := new(routing.Config)
		config.Settings.SetOwnership(ownership)
		for request, isAllowed := range map[wire.RoutedRequest]bool{
			publicPut: mayPublish,
			&wire.ChangeVersionRequest{Action: wire.SetVersionACL, Tags: object.PublicReadACL}: mayPublish,
			&wire.ChangeVersionRequest{Action: wire.SetVersionACL}:                             true,
			&wire.ChangeVersionRequest{Action: wire.RemoveVersion}:                             true,
			&wire.ChangeVersionRequest{Action: wire.RestoreVersion}:                            false,
		} {
			assert.Equal(t, isAllowed, writer.IsAuthorized(config, describeAccess(request)), "%+v with ownership %q", request, ownership)
		}
	}
}
