package replica

import (
	"cmp"
	"crypto/md5"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const installBatchSize = 128

// Install durably installs each chosen config that is newer than the installed one (R2), and the child's config that it
// carries. It ignores a config of a partition that has never involved this node. It returns CodeAlreadyExists for a
// second config of an installed version.
func (r *Registry) Install(configs ...*routing.Config) error {
	var newer []*routing.Config
	var conflict error
	isInvolved := map[routing.PartitionID]bool{}
	configs = listWithChildren(configs)
	for _, config := range configs {
		if err := config.Validate(); err != nil {
			return wire.NewError(wire.CodeInvalid, "%v", err)
		}
		if config.FindIndex(r.nodeID) >= 0 || r.isChildSource(config) {
			isInvolved[config.PartitionID] = true
		}
	}
	for _, config := range configs {
		if replica := r.GetReplica(config.PartitionID); replica != nil && replica.GetConfig().Version >= config.Version {
			if err := r.checkAgreement(replica.GetConfig(), config); err != nil {
				conflict = err
			}
		} else if isInvolved[config.PartitionID] || r.loadReplica(config.PartitionID) != nil {
			newer = append(newer, config)
		}
	}
	for batch := range slices.Chunk(newer, installBatchSize) {
		var batchConflict error
		err := r.store.Update(func(transaction *storage.Transaction) error {
			for _, config := range batch {
				batchConflict = cmp.Or(r.installIfNewer(transaction, config), batchConflict)
			}
			return nil
		})
		if err != nil {
			return err
		}
		conflict = cmp.Or(batchConflict, conflict)
	}
	return conflict
}

// installIfNewer also installs the view of a split that names this node, as the config of the child (R14).
func (r *Registry) installIfNewer(transaction *storage.Transaction, config *routing.Config) error {
	replica := r.getOrCreateReplica(config.PartitionID)
	if replica.pending != nil && replica.pending.Config.Version >= config.Version {
		return r.checkAgreement(replica.pending.Config, config)
	}
	// A child that a forced recovery has overridden may still be known elsewhere. Its sources would vote without data.
	if replica.pending != nil && replica.pending.Config.IsView() && replica.pending.SourceID == 0 {
		return nil
	}
	if replica.pending != nil && replica.pending.Survivor != "" && !config.IsView() && config.Epoch <= replica.pending.Config.Epoch {
		return nil
	}
	if r.isChildSource(config) {
		if err := r.installIfNewer(transaction, config.GetChildView()); err != nil {
			return err
		}
	}
	replica.installConfig(transaction, config)
	return nil
}

func (r *Registry) checkAgreement(installed, offered *routing.Config) error {
	if installed.Version != offered.Version || installed.IsEqual(offered) {
		return nil
	}
	r.logger.Error("refused a second config of one version", "installed", installed.String(), "offered", offered.String())
	return wire.NewError(wire.CodeAlreadyExists, "node %s has installed %s, which differs from %s", r.nodeID, installed, offered)
}

func (r *Replica) installConfig(transaction *storage.Transaction, config *routing.Config) {
	next := &state{Config: config}
	if r.pending != nil {
		next.SourceID, next.StoredEnd, next.DamageCount = r.pending.SourceID, r.pending.StoredEnd, r.pending.DamageCount
		if next.ReplacedIDs = r.pending.ReplacedIDs; config.IsView() {
			next.Survivor, next.EarlierSurvivors = r.pending.Survivor, r.pending.EarlierSurvivors
		}
		if config.FindSource(r.registry.nodeID) == nil {
			next.HasRowsOfEarlierEpoch = r.pending.HasRowsOfEarlierEpoch
		}
	}
	if source := config.FindSource(r.registry.nodeID); source != nil {
		next.IsUpgraded = config.Epoch == 0 && (next.SourceID != source.ID || r.pending.IsUpgraded || r.registry.IsVoter(config))
		if next.SourceID == source.ID {
			next.HasRowsOfEarlierEpoch = r.detectEarlierEpoch(config, source)
		}
		if next.SourceID != source.ID {
			if next.SourceID != 0 {
				r.dropCursors(transaction)
				next.ReplacedIDs = append(slices.Clip(next.ReplacedIDs), next.SourceID)
			}
			next.SourceID, next.StoredEnd, next.DamageCount = source.ID, config.Interval.End, r.registry.identity.DamageCount
		} else if previous := r.pending.Config.FindSource(r.registry.nodeID); previous != nil && source.IsRecovering {
			next.SettledIncarnation = cmp.Or(r.pending.SettledIncarnation, previous.Incarnation)
		}
		if !config.IsView() {
			r.recordHistory(transaction, source.ID, config)
		}
	}
	transaction.OnCommit(func() { r.trackImports(config) })
	r.saveState(transaction, next)
	transaction.OnCommit(func() {
		r.markChanged()
		r.registry.OnInstall(r)
	})
}

func (r *Replica) recordHistory(transaction *storage.Transaction, sourceID routing.SourceID, config *routing.Config) {
	body := wire.Encode(config)
	history := &object.Entry{Key: FormatHistoryKey(config.Version), Version: object.Version{Timestamp: config.Version},
		Size: int64(len(body)), Checksum: object.ComputeChecksum(body), MD5: md5.Sum(body)}
	transaction.AllowClass(storage.ClassControl)
	if _, err := transaction.PutEntry(sourceID, history, body); err != nil {
		r.registry.logger.Warn("config history was not recorded", "config", config.String(), "error", err)
	}
}

// setPending accepts nil, the state before the first install.
func (r *Replica) setPending(next *state) {
	var sourceID routing.SourceID
	if r.pending = next; next != nil {
		sourceID = next.SourceID
	}
	r.pendingSourceID.Store(uint64(sourceID))
}

func (r *Replica) saveState(transaction *storage.Transaction, next *state) {
	previous := r.pending
	transaction.OnRollback(func() { r.setPending(previous) })
	r.setPending(next)
	transaction.PutRecord(statePrefix+r.partitionID.String(), wire.Encode(next))
	transaction.OnCommit(func() { r.durable.Store(next) })
}

func (r *Replica) dropData(transaction *storage.Transaction) {
	if r.pending.SourceID != 0 {
		transaction.DropSource(r.pending.SourceID)
		r.dropCursors(transaction)
	}
}

// dropCursors deletes the cursors, which are valid only for the current source's data.
func (r *Replica) dropCursors(transaction *storage.Transaction) {
	transaction.DeleteRecord(cursorPrefix + r.partitionID.String())
}

// Discard deletes the data of a removed source or of an aborted child, unless a config after version is installed. The
// caller must have established R10 or R14.
func (r *Replica) Discard(version uint64) error {
	return r.registry.store.Update(func(transaction *storage.Transaction) error {
		if config := r.pending.Config; config.Version == version && !r.pending.isPackable() && (config.IsView() || config.FindIndex(r.registry.nodeID) < 0) {
			transaction.AllowClass(storage.ClassReclaim)
			r.dropData(transaction)
			r.saveState(transaction, &state{Config: config, ReplacedIDs: r.pending.ReplacedIDs})
		}
		return nil
	})
}

// VoteOnConfig runs one phase of R2 on this source's acceptor. The proposer decides whether the vote counts.
func (r *Replica) VoteOnConfig(request *wire.ConfigPaxosRequest) (*wire.ConfigPaxosReply, error) {
	if value := request.Value; value != nil {
		if err := value.Validate(); err != nil || value.PartitionID != r.partitionID || value.Version != request.ConfigVersion+1 {
			return nil, wire.NewError(wire.CodeInvalid, "%s is not a valid successor of version %d: %v", value, request.ConfigVersion, err)
		}
	}
	if proposal := request.ForcedProposal; proposal != nil {
		if err := proposal.Validate(); err != nil || proposal.PartitionID != r.partitionID || !proposal.IsRebuilding() {
			return nil, wire.NewError(wire.CodeInvalid, "%s is not a valid forced config: %v", proposal, err)
		}
	}
	reply := new(wire.ConfigPaxosReply)
	return reply, r.updateFenced(request.ConfigVersion, 0, func(transaction *storage.Transaction, _ routing.SourceID) error {
		next := *r.pending
		if next.Acceptor.Vote(request.Ballot, request.Value != nil) {
			if request.Value != nil {
				next.AcceptedValue = request.Value
			}
			if request.ForcedProposal != nil {
				next.ForcedProposals = addForcedProposal(next.ForcedProposals, request.ForcedProposal)
			}
			r.saveState(transaction, &next)
			if request.Value != nil {
				transaction.OnCommit(func() { r.registry.OnAccept(r) })
			}
		}
		reply.Acceptor, reply.Value, reply.ForcedProposals = next.Acceptor, next.AcceptedValue, next.ForcedProposals
		return nil
	})
}
