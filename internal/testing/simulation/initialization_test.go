package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func TestInitializationResumesAfterCrashOfFirstNode(t *testing.T) {
	const syncLatency = 100 * time.Millisecond
	for crashDelay := syncLatency / 2; crashDelay < 6*syncLatency; crashDelay += syncLatency / 2 {
		t.Run(fmt.Sprint(crashDelay), func(t *testing.T) {
			runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
				s := &scenario{t: t, cluster: newCluster(1, 3, node.Timing{})}
				setCluster(s.cluster)
				s.removeFaults()
				s.waitForCheck(s.checkRunning)
				initialize := func() error {
					transport := &endpoint{network: s.network, name: "operator", principal: rpc.Principal{IsPeer: true}}
					return adminapi.Send(t.Context(), transport, "a", stepTimeout, adminapi.Envelope{Operation: adminapi.OperationInitialize},
						adminapi.InitializeRequest{Addresses: s.names}, nil)
				}
				first := s.getMachine("a")
				first.diskFaults.extraLatency.Store(int64(syncLatency))
				wait := startCall(initialize)
				time.Sleep(crashDelay)
				first.crashProcess()
				_ = wait() // The rerun must succeed whatever this one has done.
				first.removeFaults()
				s.waitForCheck(s.checkRunning)
				require.NoError(t, initialize())
			})
		})
	}
}
