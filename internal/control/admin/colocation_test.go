package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestStatusShowsCopiesThatNeedlesslyShareAServer(t *testing.T) {
	for hosts, expected := range map[string]adminapi.Status{
		"abcd": {Health: adminapi.HealthOK},
		"aaaa": {Health: adminapi.HealthOK},
		"aabb": {Health: adminapi.HealthOK},
		"aaab": {Health: adminapi.HealthDegraded, ColocatedCount: 1, ColocatedBucket: "clips"},
		"aabc": {Health: adminapi.HealthDegraded, ColocatedCount: 1, ColocatedBucket: "clips"},
	} {
		snapshot := &monitor.Snapshot{DeadTimeout: time.Hour}
		var destinations []routing.Destination
		for index, host := range hosts {
			destinations = append(destinations, routing.Destination{NodeID: routing.NodeID(fmt.Sprint("n", index)), Address: fmt.Sprintf("%c:%d", host, index)})
			snapshot.Nodes = append(snapshot.Nodes, &directory.NodeRecord{Destination: destinations[index]})
		}
		config, err := routing.NewConfig(2, "clips", 1, destinations[:routing.CopyCount], 1)
		require.NoError(t, err)
		snapshot.Configs = []*routing.Config{config}
		status := adminapi.Status{Health: adminapi.HealthOK}
		summarizeColocation(&status, snapshot)
		require.Equal(t, expected, status, hosts)
	}
}
