package workload

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// seenConfig is a config and the time at which this process first saw it.
type seenConfig struct {
	*routing.Config
	seenAt int64
}

// configLog holds the configs that this process has seen cover one key, whose numbers only rise. It is safe for
// concurrent use, except that calls of addConfig must not overlap.
type configLog struct {
	versions atomic.Pointer[[]seenConfig]
}

// listConfigs returns the configs in ascending order. The caller must not modify the slice.
func (l *configLog) listConfigs() []seenConfig {
	if versions := l.versions.Load(); versions != nil {
		return *versions
	}
	return nil
}

// getNewest returns nil if the target is not a reelstore cluster.
func (l *configLog) getNewest() *routing.Config {
	if versions := l.listConfigs(); len(versions) > 0 {
		return versions[len(versions)-1].Config
	}
	return nil
}

// listConfigsSince returns the configs from the last one that was seen before instant on.
func (l *configLog) listConfigsSince(instant int64) []seenConfig {
	versions := l.listConfigs()
	for index, seen := range slices.Backward(versions) {
		if seen.seenAt < instant {
			return versions[index:]
		}
	}
	return versions
}

func searchVersion(versions []seenConfig, version uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(versions, version, func(seen seenConfig, version uint64) int { return cmp.Compare(seen.Version, version) })
}

func (l *configLog) findConfig(version uint64) *routing.Config {
	versions := l.listConfigs()
	if index, isFound := searchVersion(versions, version); isFound {
		return versions[index].Config
	}
	return nil
}

func (l *configLog) addConfig(seen seenConfig) {
	versions := l.listConfigs()
	if index, isFound := searchVersion(versions, seen.Version); !isFound {
		l.versions.Store(new(slices.Insert(slices.Clone(versions), index, seen)))
	}
}

// findStaleConfig returns the newest config that is at least versionsBehind behind the newest seen and not newer than
// the client's own, or else the one that was in force at loadStart.
func (l *configLog) findStaleConfig(own *routing.Config, versionsBehind uint64, loadStart int64) *routing.Config {
	versions := l.listConfigsSince(loadStart)
	newestVersion := max(own.Version, versions[len(versions)-1].Version)
	for _, seen := range slices.Backward(versions) {
		if seen.Version+versionsBehind <= newestVersion && seen.Version <= own.Version {
			return seen.Config
		}
	}
	return versions[0].Config
}

// listMoves returns the last known record of each move that was requested after loadStart, in ascending order.
func (l *configLog) listMoves(loadStart int64) []*adminapi.Move {
	var moves []*adminapi.Move
	versions := l.listConfigsSince(loadStart)
	for _, seen := range versions {
		move := adminapi.NewMove(seen.Config)
		if move == nil || seen.Move.RequestedAt == versions[0].Move.RequestedAt {
			continue
		}
		moves = append(slices.DeleteFunc(moves, move.IsSameMove), move)
	}
	return moves
}

// listSplits returns when the key's partition was splitting, from loadStart on. A split that has not ended lasts until now.
func (l *configLog) listSplits(loadStart, now int64) (splits []timeSpan) {
	var current *routing.Split
	for index, seen := range l.listConfigsSince(loadStart) {
		isSameSplit := current != nil && seen.Split != nil && seen.Split.ChildID == current.ChildID
		switch {
		case !isSameSplit && current != nil && splits != nil: // The key belongs to the child, or the end was not seen.
			splits[len(splits)-1].End = min(splits[len(splits)-1].End, seen.seenAt)
		case isSameSplit && splits != nil:
			splits[len(splits)-1].End = cmp.Or(seen.Split.Record.EndedAt, now)
		}
		if current = seen.Split; current != nil && !isSameSplit && (index > 0 || seen.IsSplitting()) {
			splits = append(splits, timeSpan{current.Record.RequestedAt, cmp.Or(current.Record.EndedAt, now)})
		}
	}
	return splits
}
