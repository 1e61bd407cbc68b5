package node

import (
	"fmt"

	"github.com/reelhouse/reelstore/internal/control/directory"
)

type addressCheck struct {
	done chan struct{}
	err  error // Valid once done is closed.
}

// checkPreviousAddress precedes each replacement of address, which the cluster has recorded for this node's ID. If another
// process serves that ID there, it fails the node: the two would take each other's sources without end. It asks each
// address once, so a silent one delays a node that has really moved by one timeout.
func (n *Node) checkPreviousAddress(address string) error {
	value, isStarted := n.addressChecks.LoadOrStore(address, &addressCheck{done: make(chan struct{})})
	check := value.(*addressCheck)
	if !isStarted {
		if n.isIDServedAt(address) {
			check.err = fmt.Errorf("the server at %s already has the node ID %s; give this one another id, or stop that one", address, n.options.ID)
			n.reportFailure(check.err)
		}
		close(check.done)
	}
	<-check.done
	return check.err
}

// isIDServedAt is false if address leads to this process itself.
func (n *Node) isIDServedAt(address string) bool {
	reply, err := directory.QueryIdentity(n.ctx, n.loopback, address)
	return err == nil && reply.NodeID == n.options.ID && reply.Incarnation != n.Replicas.GetIncarnation()
}
