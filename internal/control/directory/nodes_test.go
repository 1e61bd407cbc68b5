package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// createNodes returns nodes in three zones, and a system config on the first five.
func createNodes(count int) (nodes []*NodeRecord, systemConfig *routing.Config) {
	systemConfig = new(routing.Config)
	for index := range count {
		name := fmt.Sprint("node-", index)
		nodes = append(nodes, &NodeRecord{Destination: routing.Destination{NodeID: routing.NodeID(name), Address: name + ":7400", Zone: fmt.Sprint(index % 3)}})
		if index < 5 {
			systemConfig.Sources = append(systemConfig.Sources, routing.Source{NodeID: routing.NodeID(name)})
		}
	}
	return nodes, systemConfig
}

func TestRelaysShareTheFollowersAndFewChangeWhenANodeJoins(t *testing.T) {
	nodes, systemConfig := createNodes(1000)
	followerCounts, changeCount := map[*NodeRecord]int{}, 0
	for _, node := range nodes {
		relay := chooseRelay(node.NodeID, nodes, systemConfig)
		if followerCounts[relay]++; relay != chooseRelay(node.NodeID, nodes[:980], systemConfig) {
			changeCount++
		}
	}
	assert.Equal(t, 5+32, followerCounts[nil], "nodes that follow the system bucket")
	assert.Len(t, followerCounts, 1+32)
	for relay, followerCount := range followerCounts {
		assert.Less(t, followerCount, 64)
		if relay != nil {
			assert.Nil(t, chooseRelay(relay.NodeID, nodes, systemConfig), "relay of relay %s", relay.NodeID)
		}
	}
	assert.Less(t, changeCount, 150)
}

func TestSystemSourcesAreDedicatedOnlyInLargeZones(t *testing.T) {
	assert.Len(t, SelectDataNodes(createNodes(93)), 93)
	nodes, systemConfig := createNodes(120)
	assert.Equal(t, nodes[5:], SelectDataNodes(nodes, systemConfig))
	nodes[4].Zone, nodes[119].IsDraining = "small", true
	assert.Equal(t, nodes[4:119], SelectDataNodes(nodes, systemConfig))
}

func TestDedicatedSourcesTakeNoHostThatTheCopiesNeed(t *testing.T) {
	nodes, systemConfig := createNodes(40)
	for index, node := range nodes {
		if node.Zone = "default"; index >= 3 {
			node.Address = fmt.Sprint("large:", 7400+index)
		}
	}
	assert.Equal(t, append(nodes[:3:3], nodes[5:]...), SelectDataNodes(nodes, systemConfig))
}
