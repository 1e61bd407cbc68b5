package placer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestMoveBetweenEvacuatedNodesGetsAnotherDestination(t *testing.T) {
	switchAt := time.Now().Add(time.Hour)
	for name, evacuateNode := range map[string]func(*fixture, routing.NodeID){
		"scheduled drains": func(f *fixture, nodeID routing.NodeID) {
			f.updateDrain(adminapi.DrainRequest{NodeID: nodeID, At: switchAt})
		},
		"drains of stopped nodes": func(f *fixture, nodeID routing.NodeID) {
			f.view[nodeID].DownSince = time.Now().Add(-deadTimeout / 2)
			f.updateDrain(adminapi.DrainRequest{NodeID: nodeID})
		},
		"dead nodes": func(f *fixture, nodeID routing.NodeID) { f.view[nodeID].DownSince = time.Now().Add(-deadTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 9, 2)
			partitionID := f.addBuckets(1, "n0", "n1", "n2")
			moving, err := f.configs[partitionID].StartMove("n0", f.nodes["n3"].Destination, 0, time.Now().UnixNano())
			require.NoError(t, err)
			f.configs[partitionID] = moving
			evacuateNode(f, "n0")
			evacuateNode(f, "n3")
			require.Empty(t, f.runPass())
			require.EqualValues(t, "n6", f.runPass()[0].Move.To)
		})
	}
}
