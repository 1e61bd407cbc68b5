package s3

import (
	"context"
	"net"
	"net/http"
	"testing"

	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// staleDirectory has a copy that it cannot refresh.
type staleDirectory struct{ Directory }

func (staleDirectory) Refresh(context.Context) error {
	return wire.NewError(wire.CodeUnavailable, "no quorum")
}

func (staleDirectory) ListConfigs() []*routing.Config { return []*routing.Config{{Name: "deleted"}} }

func TestListBucketsFailsWithoutSystemBucket(t *testing.T) {
	connection, err := net.Dial("tcp", startServer(t, &mockNode{Directory: staleDirectory{}}, Options{}, nil))
	require.NoError(t, err)
	defer connection.Close()
	unsigned, err := http.NewRequest(http.MethodGet, "http://localhost/", nil)
	require.NoError(t, err)
	require.NoError(t, miniosigner.PreSignV4(*unsigned, "key", "secret", "", region, 600).Write(connection))
	response, body := readResponse(t, connection)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, body)
}
