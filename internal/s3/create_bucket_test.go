package s3

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// deletingNode deletes the bucket after each of the first deletionCount creations has found it to exist.
type deletingNode struct {
	Admin
	Directory
	deletionCount atomic.Int64
}

func (n *deletingNode) CreateBucket(_ context.Context, creation directory.Creation) (*routing.Config, error) {
	if n.deletionCount.Add(-1) >= 0 {
		return nil, wire.NewError(wire.CodeAlreadyExists, "bucket exists")
	}
	return &routing.Config{Name: creation.Name, Version: 1}, nil
}

func (*deletingNode) LookupAccessKey(_ context.Context, id string) (*directory.AccessKey, error) {
	return &directory.AccessKey{ID: id, Secret: "secret", Rights: map[string]directory.Right{directory.AllBuckets: directory.RightAdmin}}, nil
}

func (*deletingNode) LookupName(context.Context, string) (*routing.Config, error) {
	return nil, wire.NewError(wire.CodeNoSuchBucket, "bucket was deleted")
}

func (*deletingNode) GetConfigByName(string) *routing.Config { return nil }

func (*deletingNode) Refresh(context.Context) error { return nil }

func TestCreateBucketIsRepeatedAfterConcurrentDeletion(t *testing.T) {
	for deletionCount, expected := range map[int64]int{1: http.StatusOK, maxCreationAttempts: http.StatusServiceUnavailable} {
		node := new(deletingNode)
		node.deletionCount.Store(deletionCount)
		address := startServer(t, new(mockNode), Options{Admin: node, Directory: node}, nil)
		response, body := readResponse(t, startRequest(t, address, http.MethodPut, "/bucket", formatBody(0)))
		require.Equal(t, expected, response.StatusCode, body)
	}
}
