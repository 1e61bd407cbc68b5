package simulation

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// inviteMachines draws the cluster ID of a forced recovery of system, and invites all nodes except destroyed to it (R19).
// A stopped node gets its invitation too, as if it had answered the command just before it stopped.
func (c *cluster) inviteMachines(system *routing.Config, destroyed []routing.NodeID) (clusterID uint32, err error) {
	invitation := wire.Invitation{FromID: system.GetClusterID(), ToID: max(c.random.Uint32(), 1)}
	for _, host := range c.machines {
		if slices.Contains(destroyed, host.getNodeID()) {
			host.isDestroyed.Store(true)
		} else {
			err = errors.Join(err, host.acceptInvitation(invitation))
		}
	}
	return invitation.ToID, err
}

func (m *machine) acceptInvitation(invitation wire.Invitation) error {
	if running := m.getNode(); running != nil {
		return running.AcceptInvitation(invitation)
	} else if m.process.Load() != nil {
		return errNodeStopped
	}
	filesystem := m.getFilesystem()
	if len(listFiles(filesystem, dataDirectory)) == 0 { // An empty disk joins any cluster.
		return nil
	}
	store, err := storage.Open(storage.Options{FS: &disk{filesystem, &m.diskFaults, m.random, nil}, Directory: dataDirectory, NodeID: m.getNodeID(),
		Mark: m.mark, IsSimulation: true, SimulatesResume: true, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	return errors.Join(node.StoreInvitation(store, invitation), store.Close())
}
