package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
)

// KillNode sends SIGKILL and returns when the process has exited. Its mark stays, as after a crash.
func (c *Cluster) KillNode(nodeID string) error {
	return c.updateNode(nodeID, func(n *node) error {
		n.process.kill()
		return nil
	})
}

// StopNode sends SIGTERM and returns when the process has exited. It fails unless the shutdown was clean.
func (c *Cluster) StopNode(nodeID string) error {
	_, running, err := c.findNode(nodeID)
	if err != nil {
		return err
	}
	return running.stop()
}

// PauseNode freezes the process. Its connections stay open and silent.
func (c *Cluster) PauseNode(nodeID string) error { return c.signalNode(nodeID, syscall.SIGSTOP) }

// ResumeNode ends a pause.
func (c *Cluster) ResumeNode(nodeID string) error { return c.signalNode(nodeID, syscall.SIGCONT) }

// RebootNode kills the process and removes its mark, as a reboot would. The node stays down until StartNode.
func (c *Cluster) RebootNode(nodeID string) error {
	return errors.Join(c.KillNode(nodeID), os.RemoveAll(c.GetMarkPath(nodeID)))
}

// WipeNode kills the process and deletes its data directory. The node stays down until StartNode.
func (c *Cluster) WipeNode(nodeID string) error {
	if err := c.KillNode(nodeID); err != nil {
		return err
	}
	return os.RemoveAll(c.getDataDirectory(nodeID))
}

// ChangePorts gives a node that is down new ports for its next start. Its old ports stay reserved.
func (c *Cluster) ChangePorts(nodeID string) error {
	return c.updateNode(nodeID, func(n *node) error {
		if n.process.isRunning() {
			return fmt.Errorf("%s is running", nodeID)
		}
		firstPort, reservation, err := reserveFreePorts()
		if err != nil {
			return err
		}
		n.firstPort, c.layout.Ports[slices.Index(c.nodes, n)] = firstPort, firstPort
		c.resources = append(c.resources, reservation)
		return errors.Join(c.layout.saveFile(c.Directory), c.saveFile())
	})
}

// StartNode starts a node that is down, and returns when it listens. WaitForReady tells when it serves.
func (c *Cluster) StartNode(nodeID string) error {
	err := c.updateNode(nodeID, func(n *node) error {
		if err := c.launchNode(n); err != nil {
			return err
		}
		return c.saveFile()
	})
	if err != nil {
		return err
	}
	return c.waitForNode(context.Background(), nodeID, livenessPath)
}

// WaitForReady blocks until the node's readiness check passes.
func (c *Cluster) WaitForReady(ctx context.Context, nodeID string) error {
	return c.waitForNode(ctx, nodeID, readinessPath)
}

// AddNode starts a new node in the next zone, and returns when it has joined.
func (c *Cluster) AddNode(ctx context.Context) (clusterfile.Node, error) {
	entry, err := c.launchNewNode()
	if err != nil {
		return entry, err
	}
	return entry, c.WaitForReady(ctx, entry.ID)
}

func (c *Cluster) launchNewNode() (clusterfile.Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.reserveNode(); err != nil {
		return clusterfile.Node{}, err
	}
	added := c.nodes[len(c.nodes)-1]
	err := errors.Join(c.layout.saveFile(c.Directory), c.launchNode(added), c.saveFile())
	return c.describeNode(added), err
}

// IsNodeRunning reports whether the node has a process, paused or not.
func (c *Cluster) IsNodeRunning(nodeID string) bool {
	_, running, _ := c.findNode(nodeID) // An unknown node has no process.
	return running.isRunning()
}

func (c *Cluster) signalNode(nodeID string, signal syscall.Signal) error {
	return c.updateNode(nodeID, func(n *node) error {
		if !n.process.isRunning() {
			return fmt.Errorf("%s is not running", nodeID)
		}
		if err := n.process.handle.Signal(signal); err != nil || signal != syscall.SIGSTOP {
			return err
		}
		return waitUntilStopped(n.process.handle.Pid)
	})
}

func (c *Cluster) waitForNode(ctx context.Context, nodeID, path string) error {
	found, _, err := c.findNode(nodeID)
	if err != nil {
		return err
	}
	return c.waitForNodes(ctx, []*node{found}, path)
}

// findNode returns a node and its latest process.
func (c *Cluster) findNode(nodeID string) (found *node, latest *process, err error) {
	err = c.updateNode(nodeID, func(n *node) error {
		found, latest = n, n.process
		return nil
	})
	return found, latest, err
}

// updateNode calls update with c.mutex held.
func (c *Cluster) updateNode(nodeID string, update func(*node) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.id == nodeID })
	if index < 0 {
		return fmt.Errorf("the cluster has no node %q", nodeID)
	}
	return update(c.nodes[index])
}
