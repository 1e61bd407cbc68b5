package coordinator

import (
	"maps"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// preparedLifetime bounds the time between a token and a put that skips the prepare phase. A quorum that is lost in
	// that time gives the put an unknown outcome instead of a refusal.
	preparedLifetime = time.Second
	keyShardCount    = 16
	minSweepSize     = 64
)

// keyName includes the config version, so that no prepared ballot outlives it (W2).
type keyName struct {
	fence wire.Fence
	key   string
}

// keyState is what a coordinator knows of the writes of one key that are in progress. The table may drop it at any time,
// which costs a prepare phase. The mutex of its shard guards its fields.
type keyState struct {
	name  keyName
	shard *keyShard

	prepared   consensus.PreparedBallot
	preparedAt time.Time
	expiresAt  time.Time
	// unusedTokenCount estimates the tokens whose puts have not arrived.
	unusedTokenCount int
	proposal         *proposal     // The latest.
	nextGroup        *tokenGroup   // It waits for its round.
	busyUntil        time.Time     // A round that starts earlier would probably read a base that is about to be replaced.
	lastTurn         chan struct{} // See waitForKey. It is closed when the last caller has ended its turn.
}

type keyShard struct {
	mutex     sync.Mutex
	states    map[keyName]*keyState
	sweepSize int
}

// keyTable holds the keys that have been written through this coordinator recently.
type keyTable [keyShardCount]keyShard

// lockState returns the state of key, with its shard locked.
func (t *keyTable) lockState(config *routing.Config, key string, now time.Time) *keyState {
	shard, name := &t[consensus.FindSlot(config.PartitionID, key)%keyShardCount], keyName{wire.NewFence(config), key}
	shard.mutex.Lock()
	state := shard.states[name]
	if state == nil {
		if len(shard.states) >= shard.sweepSize {
			shard.deleteExpired(now)
		}
		state = &keyState{name: name, shard: shard}
		shard.states[name] = state
	}
	if now.After(state.expiresAt) {
		state.prepared, state.unusedTokenCount = consensus.PreparedBallot{}, 0
	}
	state.expiresAt = now.Add(preparedLifetime)
	return state
}

func (s *keyShard) deleteExpired(now time.Time) {
	if s.states == nil {
		s.states = map[keyName]*keyState{}
	}
	maps.DeleteFunc(s.states, func(_ keyName, state *keyState) bool { return now.After(state.expiresAt) && state.lastTurn == nil })
	s.sweepSize = max(2*len(s.states), minSweepSize)
}

func (s *keyState) lock()   { s.shard.mutex.Lock() }
func (s *keyState) unlock() { s.shard.mutex.Unlock() }

// recordRound notes the token of version, whose round with ballot began at startedAt.
func (s *keyState) recordRound(ballot paxos.Ballot, version object.Version, isPrepared bool, startedAt time.Time) {
	s.prepared.EndRound(ballot, version, isPrepared)
	s.preparedAt = startedAt
	s.unusedTokenCount++
}

// isPrepared reports whether a put of version may go straight to the accept phase.
func (s *keyState) isPrepared(version object.Version, now time.Time) bool {
	return s.prepared.IsPrepared(version) && now.Sub(s.preparedAt) < preparedLifetime && (s.proposal == nil || s.proposal.version.IsBelow(version))
}

// deleteIfIdle drops the state unless a token or a request is known to need it.
func (s *keyState) deleteIfIdle() {
	if s.unusedTokenCount <= 0 && s.nextGroup == nil && s.lastTurn == nil && s.shard.states[s.name] == s {
		delete(s.shard.states, s.name)
	}
}
