package workload

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/routing"
)

// seenConfig is a config and the time at which this process first saw it.
type seenConfig struct {
	*routing.Config
	seenAt int64
}

// configLog holds the versions of one bucket's config that this process has seen. It is safe for concurrent use.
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

// addConfig reports whether config is new, or differs from the known config of its version.
func (l *configLog) addConfig(config *routing.Config, now int64) bool {
	for {
		current := l.versions.Load()
		var versions []seenConfig
		if current != nil {
			versions = *current
		}
		index, isFound := slices.BinarySearchFunc(versions, config.Version, func(seen seenConfig, version uint64) int {
			return cmp.Compare(seen.Version, version)
		})
		if isFound {
			return !versions[index].IsEqual(config)
		}
		if l.versions.CompareAndSwap(current, new(slices.Insert(slices.Clone(versions), index, seenConfig{config, now}))) {
			return true
		}
	}
}

// findStaleConfig returns the newest config that is at least versionsBehind behind the newest seen and not newer than
// the client's own, or else the oldest one.
func (l *configLog) findStaleConfig(own *routing.Config, versionsBehind uint64) *routing.Config {
	versions := l.listConfigs()
	newestVersion := max(own.Version, versions[len(versions)-1].Version)
	for _, seen := range slices.Backward(versions) {
		if seen.Version+versionsBehind <= newestVersion && seen.Version <= own.Version {
			return seen.Config
		}
	}
	return versions[0].Config
}

// listMoves returns the last known record of each move that was requested after the first config, in ascending order.
func (l *configLog) listMoves() []*adminapi.Move {
	var moves []*adminapi.Move
	versions := l.listConfigs()
	for _, seen := range versions {
		move := adminapi.NewMove(seen.Config)
		if move == nil || seen.Move.RequestedAt == versions[0].Move.RequestedAt {
			continue
		}
		moves = append(slices.DeleteFunc(moves, move.IsSameMove), move)
	}
	return moves
}
