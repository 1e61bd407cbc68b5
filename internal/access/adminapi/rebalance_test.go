package adminapi_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestWaitForRebalanceReportsOnlyItsOwnFailure(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		for failure, expectedCode := range map[string]wire.Code{"": wire.CodeOK, "it was cancelled": wire.CodeConflict} {
			status := adminapi.Status{IsDirectoryAvailable: true, Rebalance: new(adminapi.RebalanceProgress), RebalanceFailure: "of an earlier rebalance"}
			transport := &fakeTransport{serveAdmin: func(string, string) (any, error) {
				current := status
				status.Rebalance, status.RebalanceFailure = nil, failure
				return current, nil
			}}
			assert.Equal(t, expectedCode, wire.GetCode(adminapi.NewClient(transport, []string{"a"}).WaitForRebalance(t.Context(), nil)))
		}
	})
}
