package node

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const clusterIDKey = "cluster-id"

// loadClusterID makes the node a member of the cluster that its disk belongs to, if there is one.
func (n *Node) loadClusterID() error {
	if config := n.Directory.GetSystemConfig(); config != nil {
		n.identity.JoinCluster(config.GetClusterID())
	}
	err := n.Store.ScanRecords(clusterIDKey, func(_ string, value []byte) error {
		clusterID, _, err := msgp.ReadUint32Bytes(value)
		n.identity.JoinCluster(clusterID)
		return err
	})
	n.isClusterIDSaved.Store(n.identity.GetClusterID() != 0)
	return err
}

// joinCluster precedes the install of configs, so that no disk holds the data of two clusters. It fails if one of them is
// the system config of a cluster other than the first that this node has met.
func (n *Node) joinCluster(configs []*routing.Config) error {
	for _, config := range configs {
		if config.PartitionID == routing.SystemBucketID && !n.identity.JoinCluster(config.GetClusterID()) {
			return wire.NewError(wire.CodeAlreadyExists, "node %s belongs to cluster %08x, not to %08x", n.options.ID, n.identity.GetClusterID(), config.GetClusterID())
		}
	}
	clusterID := n.identity.GetClusterID()
	// A system config that lists this node holds the ID, and a crash between the two would keep `cluster init` from resuming.
	isOwnSystemConfig := len(configs) == 1 && configs[0].PartitionID == routing.SystemBucketID && configs[0].FindSource(n.options.ID) != nil
	if clusterID == 0 || n.isClusterIDSaved.Load() || isOwnSystemConfig {
		return nil
	}
	return n.Store.Update(func(transaction *storage.Transaction) error {
		transaction.PutRecord(clusterIDKey, msgp.AppendUint32(nil, clusterID))
		transaction.OnCommit(func() { n.isClusterIDSaved.Store(true) })
		return nil
	})
}
