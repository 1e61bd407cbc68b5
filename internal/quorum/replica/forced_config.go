package replica

import (
	"errors"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// InstallForced is Install on the survivor of forced. It requires that ballot is the highest promise under the installed config (R19).
func (r *Registry) InstallForced(ballot paxos.Ballot, forced *routing.Config) error {
	if err := forced.Validate(); err != nil {
		return wire.WrapInvalid(err)
	}
	for {
		var bodies acceptedBodies
		var err error
		if survivor := r.GetReplica(forced.PartitionID); survivor != nil {
			bodies, err = survivor.readAcceptedBodies()
		}
		if err == nil {
			err = r.installForced(ballot, forced, bodies)
		}
		if !errors.Is(err, errBodyNotRead) {
			return err
		}
	}
}

func (r *Registry) installForced(ballot paxos.Ballot, forced *routing.Config, bodies acceptedBodies) error {
	return r.store.Update(func(transaction *storage.Transaction) error {
		survivor := r.getOrCreateReplica(forced.PartitionID)
		installed := survivor.pending
		switch {
		case installed != nil && installed.Config.IsEqual(forced):
			return nil
		case installed != nil && installed.Config.IsForcedAfter(ballot.ConfigVersion):
			return newOtherRecoveryError(installed.Config)
		case installed == nil || installed.Config.Version != ballot.ConfigVersion || installed.Acceptor.Promised != ballot || !r.IsVoter(forced):
			return wire.NewError(wire.CodeConflict, "node %s has another incarnation, another config or a higher promise than the forced recovery of bucket %s", r.nodeID, forced.Name)
		}
		if err := r.installIfNewer(transaction, forced); err != nil || survivor.pending.Config.Version != forced.Version {
			return err
		}
		return survivor.adoptAcceptedValues(transaction, installed.Config, bodies)
	})
}

// NewOvertakenError is the result of a forced recovery from base that has met newer. CodeConflict lets it start again.
func NewOvertakenError(base, newer *routing.Config) error {
	if newer.WasForcedSince(base) {
		return newOtherRecoveryError(newer)
	}
	return wire.NewError(wire.CodeConflict, "bucket %s has reached config version %d meanwhile", newer.Name, newer.Version)
}

func newOtherRecoveryError(installed *routing.Config) error {
	return wire.NewError(wire.CodeAlreadyExists, "%s is installed, of another forced recovery", installed)
}

// addForcedProposal returns proposals with added, which replaces those on the same nodes whose epoch is lower.
func addForcedProposal(proposals []*routing.Config, added *routing.Config) []*routing.Config {
	return append(slices.DeleteFunc(slices.Clone(proposals), func(other *routing.Config) bool {
		return other.Epoch < added.Epoch && slices.EqualFunc(other.Sources, added.Sources, func(first, second routing.Source) bool { return first.NodeID == second.NodeID }) ||
			other.IsEqual(added)
	}), added)
}
