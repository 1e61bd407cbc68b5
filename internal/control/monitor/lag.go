package monitor

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	// LagThreshold is the lag from which a copy makes its bucket degraded.
	LagThreshold = 30 * time.Second
	// FullDiskLagThreshold applies instead on a nearly full disk, where the copy cannot catch up.
	FullDiskLagThreshold = 3 * time.Second
	// fullDiskTimeout is the time that compaction gets to free a nearly full disk before the placer acts.
	fullDiskTimeout = 30 * time.Second
)

// GetLag returns the lag of the member of config at index. It is zero for a copy that is current or whose node is down.
func (v View) GetLag(config *routing.Config, index int) Lag {
	source := &config.Sources[index]
	node := v.GetNode(source.NodeID)
	if node.IsDown() || !config.GetMembers().Contains(index) {
		return Lag{}
	}
	lag := node.Copies[config.PartitionID].Lag
	if duration := v.getIsolationDuration(config, index); duration > lag.Duration {
		lag = Lag{Duration: duration, Cause: "the other sources cannot reach it at " + source.Address}
	}
	return lag
}

// getIsolationDuration returns for how long none of the other members that are up has reached the source at index.
func (v View) getIsolationDuration(config *routing.Config, index int) time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for otherIndex := range (config.GetMembers() &^ routing.NewSet(index)).All() {
		if other := v.GetNode(config.Sources[otherIndex].NodeID); !other.IsDown() {
			position := slices.IndexFunc(other.Report.UnreachedPeers, func(peer UnreachedPeer) bool { return peer.NodeID == config.Sources[index].NodeID })
			if position < 0 {
				return 0
			}
			shortest = min(shortest, other.Report.UnreachedPeers[position].Duration)
		}
	}
	if shortest == math.MaxInt64 {
		return 0
	}
	return shortest
}

// SelectLagging returns the members that lag.
func (v View) SelectLagging(config *routing.Config) (lagging routing.Set) {
	for index := range config.GetMembers().All() {
		if v.GetLag(config, index).Duration > 0 {
			lagging |= routing.NewSet(index)
		}
	}
	return lagging
}

// CanHaveStalledSources is false if IsStalled is false for every source. It does not visit the copies.
func (v View) CanHaveStalledSources() bool {
	for _, node := range v {
		if node.Report.IsNearlyFull || node.Report.LaggingCopyCount > 0 || len(node.Report.UnreachedPeers) > 0 {
			return true
		}
	}
	return false
}

// IsStalled reports whether the source at index will not become current where it is: it lags or is the destination of a
// move on a disk that stays nearly full, or it has lagged for DeadTimeout and is not catching up.
func (s *Snapshot) IsStalled(config *routing.Config, index int) bool {
	node, lag := s.GetNode(config.Sources[index].NodeID), s.GetLag(config, index)
	isFull := !node.IsDown() && !node.FullSince.IsZero() && time.Since(node.FullSince) >= min(fullDiskTimeout, s.DeadTimeout)
	if !config.GetOldSet().Contains(index) {
		return isFull
	}
	return lag.Duration > 0 && (isFull || lag.Duration >= s.DeadTimeout && !lag.IsCatchingUp)
}

// DescribeLag returns the lag of the source at index and its cause, or "" if it does not lag.
func (v View) DescribeLag(config *routing.Config, index int) string {
	lag := v.GetLag(config, index)
	description := fmt.Sprintf("lags by %s", lag.Duration)
	switch {
	case lag.Duration == 0:
		return ""
	case v.GetNode(config.Sources[index].NodeID).Report.IsNearlyFull:
		return description + " because its disk is nearly full"
	case lag.IsCatchingUp:
		return description + " and is catching up"
	case lag.Cause != "":
		return description + " (" + lag.Cause + ")"
	}
	return description
}
