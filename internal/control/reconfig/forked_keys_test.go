package reconfig

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

func TestSelectForkedContent(t *testing.T) {
	const bucketID = routing.SystemBucketID + 100
	contents := []forkedContent{
		{replica.Item{Entry: &object.Entry{Key: "key/id", ModifiedAt: 1, IsTombstone: true}}, "earlier"},
		{replica.Item{Entry: &object.Entry{Key: "key/id", ModifiedAt: 2}}, "later"},
	}
	require.EqualValues(t, "later", selectForkedContent(bucketID, contents, "").nodeID)
	require.EqualValues(t, "earlier", selectForkedContent(bucketID, contents, "earlier").nodeID, "the restored node's clock may be behind")
	require.EqualValues(t, "earlier", selectForkedContent(routing.SystemBucketID, contents, "later").nodeID, "a revocation is never undone")
}
