package admin

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// movePollTimeout bounds the wait for load reports before a destination is chosen, since a silent node delays a poll.
const movePollTimeout = 500 * time.Millisecond

func (s *Service) moveBucket(ctx context.Context, _ caller, request *adminapi.MoveRequest) (*adminapi.MoveReply, error) {
	if request.From == "" || request.From == request.To {
		return nil, wire.NewError(wire.CodeInvalid, "a move needs a node to move from, and a different one to move to; got %q and %q", request.From, request.To)
	}
	switchAt, err := encodeSchedule(request.At)
	if err != nil {
		return nil, err
	}
	pollNodes := sync.OnceFunc(func() { s.pollBeforePlacement(ctx) })
	var yielded sync.Map // Its keys are the IDs of the partitions whose last plan yielded to a split.
	configs, err := s.proposeMoves(ctx, request, func(current *routing.Config) (*routing.Config, error) {
		now := s.options.Clock().UnixNano()
		yielded.Delete(current.PartitionID)
		switch err := checkMove(current, request); {
		case err != nil || current.IsSplitting():
			return nil, err
		case current.IsMoving() || current.FindSource(request.From) == nil:
			// An unchanged successor fences the proposal of an abandoned command.
			rescheduled, err := placer.PlanReschedule(current.Move, switchAt, now)(current)
			successor := cmp.Or(rescheduled, current.CreateSuccessor())
			if successor.IsMoving() {
				successor.Move.SetInheritsSchedule(false)
			}
			return successor, err
		case s.placer.ShouldYieldToSplit(ctx, current, pollNodes):
			yielded.Store(current.PartitionID, true)
			return nil, nil
		}
		destination, err := s.chooseMoveDestination(ctx, current, request, pollNodes)
		if err != nil {
			return nil, err
		}
		successor, err := current.StartMove(request.From, destination, switchAt, now)
		if err != nil {
			return nil, wire.NewError(wire.CodePreconditionFailed, "%v", err)
		}
		successor.SetCells(s.getCells())
		return successor, nil
	})
	if err != nil {
		return nil, err
	}
	var started []*routing.Config
	reply := new(adminapi.MoveReply)
	for _, config := range configs {
		_, hasYielded := yielded.Load(config.PartitionID)
		switch child := config.GetCarriedChild(); {
		case hasYielded || config.IsSplitting() && holdsCopy(config, request.From):
			reply.Splitting = append(reply.Splitting, config.Interval)
		case isRepeatedMove(config, request):
			started = append(started, config)
		case child != nil: // The split has committed since the partition was selected.
			reply.Splitting = append(reply.Splitting, child.Interval)
		}
	}
	reply.Change = *adminapi.NewChange(started)
	return reply, nil
}

// proposeMoves proposes plan to the partitions that request selects, and returns their resulting configs.
func (s *Service) proposeMoves(ctx context.Context, request *adminapi.MoveRequest, plan func(*routing.Config) (*routing.Config, error)) ([]*routing.Config, error) {
	if request.PartitionID == 0 {
		return s.proposeToPartitions(ctx, request.Name, func(partitions []polledPartition) ([]*routing.Config, error) { return selectMoved(partitions, request) }, plan)
	}
	known, err := s.options.Directory.Lookup(ctx, wire.LookupRequest{PartitionID: request.PartitionID})
	if err != nil {
		return nil, err
	} else if known.Name != request.Name {
		return nil, wire.NewError(wire.CodeInvalid, "bucket %s has no partition %s", request.Name, request.PartitionID)
	}
	config, err := s.options.Reconfigurer.Propose(ctx, request.PartitionID, plan)
	return []*routing.Config{config}, err
}

// isRepeatedMove reports whether request describes the current or most recent move of config.
func isRepeatedMove(config *routing.Config, request *adminapi.MoveRequest) bool {
	return config.Move.From == request.From && (request.To == "" || request.To == config.Move.To)
}

// holdsCopy reports whether the node is a source of config, or of the partition that its split creates.
func holdsCopy(config *routing.Config, nodeID routing.NodeID) bool {
	return cmp.Or(config.GetChildView(), config).FindSource(nodeID) != nil
}

func isSelected(config *routing.Config, request *adminapi.MoveRequest) bool {
	return len(request.Intervals) == 0 || slices.ContainsFunc(request.Intervals, func(interval routing.Interval) bool { return interval.Contains(config.Interval.Start) })
}

// checkMove returns an error if request cannot apply to the partition of config.
func checkMove(config *routing.Config, request *adminapi.MoveRequest) error {
	subject := adminapi.DescribePartition(config.Name, config.Interval)
	switch isHeld := holdsCopy(config, request.From); {
	case isRepeatedMove(config, request) && (config.IsMoving() || !isHeld):
	case !isHeld && !config.Interval.IsWhole(): // Its copy has left since the partition was selected.
	case config.IsMoving():
		return wire.NewError(wire.CodeConflict, "%s is already moving from %s to %s; wait for that move, or run reelstore bucket abort-move %s",
			subject, config.Move.From, config.Move.To, config.Name)
	case !isHeld:
		return wire.NewError(wire.CodePreconditionFailed, "%s has no source on node %q; its sources are on %v", subject, request.From, listSourceNodes(config))
	case config.FindSource(request.To) != nil && !config.IsSplitting():
		return wire.NewError(wire.CodePreconditionFailed, "%s already has a source on node %s", subject, request.To)
	}
	return nil
}

// selectMoved returns the partitions with a copy on request.From or, if there is none, those that the request has moved
// before. It fails if the request cannot apply to one of them, so that it then changes none.
func selectMoved(partitions []polledPartition, request *adminapi.MoveRequest) ([]*routing.Config, error) {
	var held, moved []*routing.Config
	for _, partition := range partitions {
		switch config := partition.config; {
		case !isSelected(config, request):
		case holdsCopy(config, request.From):
			if err := checkMove(config, request); err != nil {
				return nil, err
			}
			held = append(held, config)
		case isRepeatedMove(config, request):
			moved = append(moved, config)
		}
	}
	switch {
	case len(held) > 0 || len(request.Intervals) > 0:
		return held, nil
	case len(moved) == 0:
		return nil, wire.NewError(wire.CodePreconditionFailed, "no partition of bucket %s has a source on node %q", request.Name, request.From)
	}
	return moved, nil
}

// encodeSchedule returns the Unix nanoseconds of an operator's time, or 0 for the zero time.
func encodeSchedule(at time.Time) (int64, error) {
	if !at.IsZero() && (at.Unix() <= 0 || at.After(time.Unix(0, math.MaxInt64/2))) {
		return 0, wire.NewError(wire.CodeInvalid, "time %s is outside the years 1970 to 2115", at.Format(time.RFC3339))
	}
	return adminapi.EncodeTime(at), nil
}

func (s *Service) chooseMoveDestination(ctx context.Context, config *routing.Config, request *adminapi.MoveRequest, pollNodes func()) (routing.Destination, error) {
	if request.To == "" {
		pollNodes()
		return s.chooseReplacement(config, request.From)
	}
	destination, err := s.findDestination(ctx, request.To)
	if err == nil {
		err = s.reserveSpace(ctx, config, request.From, destination)
	}
	return destination, err
}

func (s *Service) pollBeforePlacement(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, movePollTimeout)
	defer cancel()
	s.refreshDirectory(ctx)
	s.collector.PollNodes(ctx, false)
}

// candidateCache lets the moves that a large cluster starts together share one scan of all configs, and count each
// other's destinations.
type candidateCache struct {
	mutex      sync.Mutex
	candidates []*placement.Node
	expiresAt  time.Time
}

// computeCandidateLifetime returns how long after its end a scan is reused. The part for the configs is about ten times the
// duration of the scan. Without it, each queued move would scan again, and the queue would grow beyond their timeouts.
func computeCandidateLifetime(nodeCount, configCount int) time.Duration {
	const minConfigCount, lifetimePerConfig = 1000, 20 * time.Microsecond
	return monitor.GetMaxViewAge(nodeCount) + time.Duration(max(configCount-minConfigCount, 0))*lifetimePerConfig
}

// refreshCandidates fills the cache if it has expired. The caller holds its mutex.
func (s *Service) refreshCandidates() {
	cache := &s.moveCandidates
	if !time.Now().Before(cache.expiresAt) {
		snapshot := s.placer.TakeSnapshot()
		// A manual move must start at once, so a node that is down is left out even if that costs a zone.
		cache.candidates = snapshot.ListLiveCandidates()
		cache.expiresAt = time.Now().Add(computeCandidateLifetime(len(cache.candidates), len(snapshot.Configs)))
	}
}

// getCells returns the cell of each node that may receive sources.
func (s *Service) getCells() map[routing.NodeID]routing.CellID {
	s.moveCandidates.mutex.Lock()
	defer s.moveCandidates.mutex.Unlock()
	s.refreshCandidates()
	return placement.MapCells(s.moveCandidates.candidates)
}

// reserveSpace returns an error unless destination may replace from, and has room for a copy of the bucket beside the moves that it already
// receives. It asks the sources and destination for their current sizes, and uses the last report of any that does not answer.
func (s *Service) reserveSpace(ctx context.Context, config *routing.Config, from routing.NodeID, destination routing.Destination) error {
	ctx, cancel := context.WithTimeout(ctx, movePollTimeout)
	defer cancel()
	polled := *config
	polled.Sources = append(slices.Clone(config.Sources), routing.Source{NodeID: destination.NodeID, Address: destination.Address})
	_, current := s.collector.PollBucket(ctx, &polled)
	previous := s.collector.GetView()
	load, node, known := current.GetLoad(config), current.GetNode(destination.NodeID), previous.GetNode(destination.NodeID)
	if load == (monitor.Load{}) {
		load = previous.GetLoad(config)
	}
	if !node.HasReport() {
		node = known
	}

	cache := &s.moveCandidates
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	s.refreshCandidates()
	if err := placement.CheckDestination(cache.candidates, config, from, destination); err != nil {
		return wire.NewError(wire.CodePreconditionFailed, "%v", err)
	}
	var incomingBytes int64
	index := slices.IndexFunc(cache.candidates, func(candidate *placement.Node) bool { return candidate.NodeID == destination.NodeID })
	if index >= 0 {
		incomingBytes = max(known.GetSpareBytes()-cache.candidates[index].SpareBytes, 0)
	}
	if spareBytes := node.GetSpareBytes() - incomingBytes; node.HasReport() && spareBytes < load.EstimateDiskBytes() {
		return wire.NewError(wire.CodeDiskFull, "bucket %s needs %s, and node %s has room for %s: its disk of %s has %s free, of which running moves need %s and a reserve stays empty",
			config.Name, formatBytes(load.EstimateDiskBytes()), destination.NodeID, formatBytes(spareBytes),
			formatBytes(node.Report.DiskTotalBytes), formatBytes(node.Report.DiskFreeBytes), formatBytes(incomingBytes))
	}
	if index >= 0 {
		cache.candidates[index].AddSource(load.EstimateDiskBytes())
	}
	return nil
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }

func (s *Service) chooseReplacement(config *routing.Config, from routing.NodeID) (routing.Destination, error) {
	cache := &s.moveCandidates
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	s.refreshCandidates()
	byteCount := s.collector.GetView().GetLoad(config).EstimateDiskBytes()
	node, err := placement.ChooseReplacement(cache.candidates, config, from, byteCount)
	if err != nil {
		return routing.Destination{}, wire.NewError(wire.CodePreconditionFailed, "%v", err)
	}
	node.AddSource(byteCount)
	return node.Destination, nil
}

// findDestination returns the node that an operator named to receive a source.
func (s *Service) findDestination(ctx context.Context, nodeID routing.NodeID) (routing.Destination, error) {
	record, err := s.findNode(ctx, nodeID)
	if err != nil {
		return routing.Destination{}, err
	}
	if record.IsDraining || record.IsRemoved {
		return routing.Destination{}, wire.NewError(wire.CodePreconditionFailed, "node %s is draining or removed, and takes no sources", nodeID)
	}
	return record.Destination, nil
}
