package adminapi_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// backloggedTransport delivers no request before drainedAt.
type backloggedTransport struct {
	rpc.Transport
	drainedAt time.Time
}

func (b backloggedTransport) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	if time.Now().Before(b.drainedAt) {
		address = "silent"
	}
	b.Transport.Send(address, request, done)
}

func TestOnlyAnUnansweredRequestRenewsItsTimeout(t *testing.T) {
	for name, testCase := range map[string]struct {
		backlogDuration time.Duration
		answer          error
		expectedCode    wire.Code
		maxDuration     time.Duration
	}{
		"short backlog": {backlogDuration: 1500 * time.Millisecond, expectedCode: wire.CodeOK, maxDuration: 2 * time.Second},
		"silence":       {backlogDuration: time.Hour, expectedCode: wire.CodeUnavailable, maxDuration: 3 * time.Second},
		"failure":       {answer: wire.NewError(wire.CodeUnavailable, "no quorum"), expectedCode: wire.CodeUnavailable, maxDuration: time.Second},
	} {
		bubble.Run(t, func(t *testing.T) {
			transport := &fakeTransport{serveAdmin: func(string, string) (any, error) { return adminapi.Page[adminapi.BucketName]{}, testCase.answer }}
			client, start := adminapi.NewClient(backloggedTransport{transport, time.Now().Add(testCase.backlogDuration)}, []string{"a"}), time.Now()
			client.Timeout, client.MayRenewTimeout = time.Second, func(renewalCount int) bool { return renewalCount < 2 }
			_, err := client.ListBucketNames(t.Context())
			require.Equal(t, testCase.expectedCode, wire.GetCode(err), name)
			require.LessOrEqual(t, time.Since(start), testCase.maxDuration, name)
		})
	}
}
