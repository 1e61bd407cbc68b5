package placer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// The node is busy, but not with requests. A pass that visits one of the nil configs panics.
func TestIdlePassDoesNotVisitEveryPartition(t *testing.T) {
	snapshot := &monitor.Snapshot{Now: time.Now(), Configs: make([]*routing.Config, 150_000),
		View: monitor.View{"a": {Report: monitor.NodeReport{NodeID: "a", Demand: monitor.NewDemand(nil, 1)}}}}
	config, memory := new(routing.Config), new(policyMemory)
	for index := range snapshot.Configs {
		snapshot.Configs[index] = config
	}
	runPass := func() { newPass(snapshot, adminapi.Limits{}, memory, nil).planPolicy(true) }
	runPass()
	clear(snapshot.Configs)
	for range 10 {
		snapshot.Now = snapshot.Now.Add(time.Second)
		require.NotPanics(t, runPass)
	}
	snapshot.Now = snapshot.Now.Add(10 * time.Second)
	require.Panics(t, runPass, "the sizes are checked again")
}
