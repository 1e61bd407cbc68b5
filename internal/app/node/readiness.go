package node

import (
	"errors"
	"fmt"
)

// CheckReadiness returns why the node is not ready. It is ready once it is a member of a cluster under its current
// incarnation, and its sources vote at its current address, so that a rolling restart may stop the next node.
// It then stays ready, until it is removed, except while its disk hangs.
func (n *Node) CheckReadiness() error {
	if n.isReady.Load() {
		return n.checkStillReady()
	}
	count, blockedCount, err := n.countRecoveries()
	if err != nil {
		return err
	} else if count > 0 {
		return describeRecoveries(count, blockedCount)
	}
	if n.Directory.GetSystemConfig().FindSource(n.options.ID) != nil && !n.Directory.HasReachedSource() {
		return errors.New("the node has reached no other source of the system bucket")
	}
	n.isReady.Store(true)
	return n.checkStillReady()
}

// CheckService is CheckReadiness without the sources that wait for another node or for an operator, so that a few
// waiting buckets do not keep whole nodes out of a load balancer.
func (n *Node) CheckService() error {
	if n.isServing.Load() {
		return n.checkStillReady()
	}
	count, blockedCount, err := n.countRecoveries()
	if err != nil {
		return err
	} else if count > blockedCount {
		return describeRecoveries(count, blockedCount)
	}
	n.isServing.Store(true)
	return n.checkStillReady()
}

// checkStillReady returns the errors that also apply to a node that has been ready.
func (n *Node) checkStillReady() error {
	if record, isFound := n.Directory.Nodes.Get(string(n.options.ID)); isFound && record.IsRemoved {
		return fmt.Errorf("node %s was removed from the cluster; a new node needs a new id and an empty data directory", n.options.ID)
	}
	return n.Admin.CheckDisk()
}

// countRecoveries fails until the node knows all of its sources. The end of one feed does not suffice for that: it may
// be the feed of a copy that lags, or of the node's own empty one.
func (n *Node) countRecoveries() (count, blockedCount int, err error) {
	if !n.IsRegistered() || n.Directory.GetSystemConfig() == nil {
		return 0, 0, errors.New("the node is not registered in a cluster")
	}
	if !n.Directory.HasRefreshed() {
		return 0, 0, errors.New("the node is copying the directory")
	}
	count, blockedCount = n.Reconfigurer.CountRecoveries()
	return count, blockedCount, nil
}

func describeRecoveries(count, blockedCount int) error {
	return fmt.Errorf("%d of the node's copies are recovering, or recording its new address; %d of them wait for another node or an operator", count, blockedCount)
}
