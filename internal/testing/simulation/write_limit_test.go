package simulation

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Ten uploads need 30 writes, and the three sources admit one a second each.
func TestChunkedUploadsOutlastWriteLimit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		config := s.getConfig()
		require.NoError(t, s.runCommand("d", func(ctx context.Context, running *node.Node) error {
			_, err := peer.Gather(ctx, running.Reconfigurer.Caller, peer.Request{Config: config, Targets: config.GetMembers(), Method: wire.MethodLimitWrites,
				Message: &wire.LimitWritesRequest{Fence: wire.NewFence(config), TransferID: 1, LeaseMillis: 600_000, WritesPerSecond: 1},
			}, func(replies *peer.Replies[wire.LimitWritesReply]) bool {
				return replies.Responders == config.GetMembers()
			})
			return err
		}))
		var uploads errgroup.Group
		for index := range 10 {
			key, sender := fmt.Sprint("key-", index), s.newClient(dispatch.Options{}, true)
			uploads.Go(func() error {
				return sender.writeObject(write{bucket: mainBucket, key: key, content: s.contents.createContent(key, 1000, false), isChunked: true})
			})
		}
		require.NoError(t, uploads.Wait())
	})
}
