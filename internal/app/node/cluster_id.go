package node

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	clusterIDKey = "cluster-id"
	// invitationPrefix + a new ID is a record with the cluster ID that it replaces.
	invitationPrefix = "cluster-invitation/"
)

// ErrExcluded is the failure of a node that has not answered a forced recovery of the system bucket (R19).
var ErrExcluded = errors.New("the cluster has given this node up in a forced recovery of bucket " + routing.SystemBucketName)

// loadClusterID makes the node a member of the cluster that its disk belongs to, if there is one.
func (n *Node) loadClusterID() error {
	n.identity.GetSystemConfig = n.Directory.GetSystemConfig
	if config := n.Directory.GetSystemConfig(); config != nil {
		n.identity.JoinCluster(config.GetClusterID())
	}
	err := n.Store.ScanRecords(clusterIDKey, func(_ string, value []byte) error {
		clusterID, _, err := msgp.ReadUint32Bytes(value)
		n.identity.JoinCluster(clusterID)
		return err
	})
	n.isClusterIDSaved.Store(n.identity.GetClusterID() != 0)
	return cmp.Or(err, n.loadInvitations())
}

func (n *Node) loadInvitations() error {
	n.invitationMutex.Lock()
	defer n.invitationMutex.Unlock()
	var invitations []wire.Invitation
	err := n.Store.ScanRecords(invitationPrefix, func(key string, value []byte) error {
		toID, keyErr := strconv.ParseUint(key[len(invitationPrefix):], 16, 32)
		fromID, _, err := msgp.ReadUint32Bytes(value)
		invitations = append(invitations, wire.Invitation{FromID: fromID, ToID: uint32(toID)})
		return cmp.Or(keyErr, err)
	})
	n.identity.SetInvitations(invitations)
	return err
}

// AcceptInvitation durably lets this node adopt invitation.ToID, once a peer shows that its forced config is installed.
func (n *Node) AcceptInvitation(invitation wire.Invitation) error {
	return cmp.Or(StoreInvitation(n.Store, invitation), n.loadInvitations())
}

// StoreInvitation is the durable part of AcceptInvitation.
func StoreInvitation(store *storage.Store, invitation wire.Invitation) error {
	return store.Update(func(transaction *storage.Transaction) error {
		transaction.PutRecord(fmt.Sprintf("%s%08x", invitationPrefix, invitation.ToID), msgp.AppendUint32(nil, invitation.FromID))
		return nil
	})
}

// checkSystemConfig returns an error unless this node belongs to the cluster of offered, or may join it now.
func (n *Node) checkSystemConfig(offered *routing.Config) error {
	known := n.Directory.GetSystemConfig()
	isSameOrigin := known != nil && known.Settings.CreatedAt == offered.Settings.CreatedAt
	if isSameOrigin && offered.Version < known.Version && known.GetClusterID() == n.identity.GetClusterID() || n.identity.JoinCluster(offered.GetClusterID()) {
		return nil // The install of an older config changes nothing.
	}
	if isSameOrigin && offered.Version > known.Version && known.GetClusterID() == n.identity.GetClusterID() {
		n.reportFailure(fmt.Errorf("%w. Its data directory %s is unchanged; to rejoin, start the node with an empty one", ErrExcluded, n.options.Store.Directory))
	}
	return wire.NewError(wire.CodeAlreadyExists, "node %s belongs to cluster %08x, not to %08x", n.options.ID, n.identity.GetClusterID(), offered.GetClusterID())
}

// joinCluster precedes the install of configs, so that no disk holds the data of two clusters. It fails if one of them is
// the system config of a cluster other than the first that this node has met.
func (n *Node) joinCluster(configs []*routing.Config) error {
	for _, config := range configs {
		if config.PartitionID != routing.SystemBucketID {
			continue
		}
		if err := n.checkSystemConfig(config); err != nil {
			return err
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
