package simulation

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// newAdminWithTimeout returns the client of the Go client's bucket calls, which tries first before the other nodes.
func (s *scenario) newAdminWithTimeout(first string) *adminapi.Client {
	admin := adminapi.NewClient(&endpoint{network: s.network, name: "operator", principal: rpc.Principal{IsPeer: true}}, append([]string{first}, s.names...))
	admin.Timeout = dispatch.DefaultTimeout
	return admin
}

// silenceAfter holds the messages from and to name, once messageCount of them have passed.
func (s *scenario) silenceAfter(name string, messageCount int) *interceptor {
	var passedCount atomic.Int64
	return s.network.holdMessages(matchCrossing(name), func(*message) bool { return passedCount.Add(1) > int64(messageCount) })
}

// The silent node is the one that runs the calls, a source of the system bucket, or a likely source of the new bucket.
func TestBucketCallsSucceedWithinTimeoutWhenOneNodeFallsSilent(t *testing.T) {
	for _, silentName := range []string{"e", "g", "d"} {
		t.Run(silentName, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				for messageCount := 0; messageCount < 40; messageCount += 1 + messageCount/4 {
					name := fmt.Sprint("bucket-", messageCount)
					for index, call := range []func(context.Context, *adminapi.Client) error{
						func(ctx context.Context, admin *adminapi.Client) error {
							_, err := admin.CreateBucket(ctx, adminapi.CreateBucketRequest{Name: name})
							return err
						},
						func(ctx context.Context, admin *adminapi.Client) error {
							names, err := admin.ListBucketNames(ctx)
							assert.True(s.t, err != nil || len(names) == 2 && names[0].Name == name)
							return err
						},
						func(ctx context.Context, admin *adminapi.Client) error { return admin.DeleteBucket(ctx, name) },
					} {
						silence := s.silenceAfter(silentName, messageCount)
						require.NoError(s.t, call(s.t.Context(), s.newAdminWithTimeout("e")), "call %d, silent after %d messages", index, messageCount)
						silence.releaseMessages()
						time.Sleep(time.Second) // The silent node catches up.
					}
				}
			})
		})
	}
}

func TestRefreshOutlivesSourceThatFallsSilentAfterItsProbe(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.dropMessages(matchRequests(wire.MethodProbe), matchSender("e"), matchReceiver("h"))
		s.network.dropMessages(matchRequests(wire.MethodFeed), matchSender("e"), matchReceiver("f", "h"))
		refresh := func() error {
			ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
			defer cancel()
			return s.getMachine("e").getNode().Directory.Refresh(ctx)
		}
		require.Error(s.t, refresh(), "one source is no quorum")

		s.network.removeFaults()
		s.network.dropMessages(matchRequests(wire.MethodProbe), matchSender("e"), matchReceiver("h"))
		s.network.dropMessages(matchRequests(wire.MethodFeed), matchSender("e"), matchReceiver("f"))
		require.NoError(s.t, refresh())
	})
}
