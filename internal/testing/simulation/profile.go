package simulation

import (
	"math"
	"time"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// category is the part of the protocol that a seed concentrates on.
type category string

// A category other than categoryMixed disables most faults, so that many moves or recoveries complete in one run.
const (
	categoryMixed       category = "mixed"
	categoryMoves       category = "moves"
	categoryRecovery    category = "recovery"
	categoryConditional category = "conditional writes"
	categorySplits      category = "splits"
)

// profile holds the parameters of one seed. Each seed disables a random subset of the faults and commands, because a
// run with all of them at once rarely gets far (swarm testing).
type profile struct {
	category category
	// isBoundExceeded lets any number of disks be wiped. Buckets may then block, but must never answer wrongly.
	isBoundExceeded                 bool
	machineCount, systemSourceCount int
	timing                          node.Timing
	duration                        time.Duration // Of the phase with faults.

	links                  linkFaults
	faultInterval          time.Duration
	maxFaultDuration       time.Duration
	configFaultRate        float64 // Probability of a fault right after a config is chosen.
	isAntiEntropyBlocked   bool    // Announcements are lost, so only reads, moves and recoveries copy data.
	isDirectoryWriteFaulty bool    // Most writes to the system bucket are lost, so it records configs late.

	commandInterval time.Duration
	systemMoveRate  float64
	hasDrains       bool
	hasLegacyBucket bool
	hasVersions     bool
	hasConsumers    bool

	// The remaining commands split buckets and change their settings only if hasSplits is set.
	hasSplits, isHashed bool
	maxPartitionCount   int     // Of each bucket.
	configCommandRate   float64 // Probability of a command on a partition right after one of its configs is chosen.
	scratchRate         float64 // Probability that an operation is on the scratch bucket.
	scratchKeys         []string

	clientCount, keyCount int
	clientInterval        time.Duration
	// Probabilities of a write among operations, and of each kind among writes.
	burstRate                                                                     float64
	newKeyRate                                                                    float64 // A key that is written once keeps the evidence of a loss, which an overwrite would erase.
	writeRate, deleteRate, conditionalRate, chunkedRate, largeRate, multipartRate float64
}

func drawProfile(r random) profile {
	p := profile{
		machineCount: pickValue(r, 4, 5, 6, 6), systemSourceCount: 3, scratchRate: .15, scratchKeys: objectKeys[:1],
		timing: node.Timing{DiscardGrace: pickValue(r, time.Millisecond, time.Second), AbortTimeout: pickValue(r, time.Second, 5*time.Second),
			DeadTimeout: pickValue(r, 5*time.Second, node.DefaultDeadTimeout)},
		duration: pickValue(r, 4*time.Second, 8*time.Second, 12*time.Second),

		links: linkFaults{lossRate: pickValue(r, 0, 0, .005, .03), delayRate: pickValue(r, 0, .01, .05, .15), duplicateRate: pickValue(r, 0, .05), resetRate: pickValue(r, .3, .9),
			methodLossRates: map[rpc.Method]float64{wire.MethodReplicate: pickValue(r, 0, .15, .3), wire.MethodReplicateChunk: pickValue(r, 0, .2),
				wire.MethodConfigPaxos: pickValue(r, 0, 0, .1), wire.MethodInstancePaxos: pickValue(r, 0, .15), wire.MethodExchangeConfig: pickValue(r, 0, .3)},
			methodDelayRates: map[rpc.Method]float64{wire.MethodReplicate: pickValue(r, 0, .3), wire.MethodPut: pickValue(r, 0, .3),
				wire.MethodBackfill: pickValue(r, 0, .5), wire.MethodSync: pickValue(r, 0, .8), wire.MethodConfigPaxos: pickValue(r, 0, .3)}},
		faultInterval:        pickValue(r, 300*time.Millisecond, time.Second, 2*time.Second),
		maxFaultDuration:     pickValue(r, 500*time.Millisecond, 2*time.Second, 8*time.Second),
		configFaultRate:      pickValue(r, 0, .1, .3),
		isAntiEntropyBlocked: r.drawEvent(.5), isDirectoryWriteFaulty: r.drawEvent(.15),

		commandInterval: pickValue(r, 300*time.Millisecond, time.Second, 3*time.Second), systemMoveRate: pickValue(r, 0, .2, .6),

		clientCount: pickValue(r, 3, 5), keyCount: pickValue(r, 1, 2, len(objectKeys)),
		clientInterval: pickValue(r, 500*time.Millisecond, time.Second, 3*time.Second),
		writeRate:      pickValue(r, .3, .6, .9), deleteRate: pickValue(r, 0, .2, .4), conditionalRate: pickValue(r, 0, .3, .9),
		newKeyRate: pickValue(r, 0, .3), chunkedRate: pickValue(r, 0, .3), largeRate: pickValue(r, 0, 0, 0, 0, .03), multipartRate: pickValue(r, 0, 0, .15),
	}
	if p.machineCount == 6 && r.drawEvent(.7) {
		p.systemSourceCount = 5
	}
	p.applyCategory(r)
	return p
}

func (p *profile) applyCategory(r random) {
	if p.category = pickValue(r, categoryMixed, categoryMixed, categoryMixed, categoryMoves, categoryMoves, categoryRecovery, categoryRecovery, categoryConditional); p.category == categoryMixed {
		return
	}
	p.links = drawFocusedLinkFaults(r, p.links)
	p.duration, p.faultInterval, p.maxFaultDuration = 4*time.Second, 300*time.Millisecond, pickValue(r, 200*time.Millisecond, time.Second)
	p.isAntiEntropyBlocked, p.isDirectoryWriteFaulty, p.largeRate, p.clientInterval = true, r.drawEvent(.05), 0, time.Second
	p.writeRate, p.newKeyRate, p.systemMoveRate = .8, .6, pickValue(r, 0, 0, .3)
	switch p.category {
	case categoryMoves:
		p.commandInterval = 200 * time.Millisecond
	case categoryRecovery:
		p.commandInterval = pickValue(r, 500*time.Millisecond, 3*time.Second)
	case categoryConditional:
		p.duration, p.commandInterval, p.clientInterval, p.clientCount = 2*time.Second, 150*time.Millisecond, 200*time.Millisecond, 5
		p.keyCount, p.newKeyRate, p.conditionalRate, p.deleteRate = 1, 0, .9, pickValue(r, .1, .4)
		p.links.methodLossRates[wire.MethodReplicate], p.links.methodDelayRates[wire.MethodInstancePaxos] = .3, pickValue(r, 0, .2)
	}
}

// drawFocusedLinkFaults lets most writes rest on exactly two copies, and syncs often fall back to another source.
func drawFocusedLinkFaults(r random, mixed linkFaults) linkFaults {
	return linkFaults{delayRate: pickValue(r, 0, .01), duplicateRate: mixed.duplicateRate, resetRate: 1,
		methodLossRates: map[rpc.Method]float64{wire.MethodReplicate: .15, wire.MethodReplicateChunk: .15, wire.MethodFeed: pickValue(r, 0, .25),
			wire.MethodExchangeConfig: pickValue(r, 0, .4), wire.MethodInstancePaxos: .15, wire.MethodConfigPaxos: pickValue(r, 0, .1)},
		methodDelayRates: map[rpc.Method]float64{wire.MethodReplicate: pickValue(r, 0, .2), wire.MethodPut: pickValue(r, 0, .1),
			wire.MethodBackfill: pickValue(r, 0, .2), wire.MethodConfigPaxos: pickValue(r, 0, .2)}}
}

// addSplits turns the profile into one whose buckets split. It adds machines for the sources of a child.
// With hasFullFaults, the duration and the faults remain those of the seed without splits.
func (p *profile) addSplits(r random, hasFullFaults bool) {
	p.hasSplits, p.isHashed, p.maxPartitionCount = true, r.drawEvent(.3), pickValue(r, 2, 3, 5)
	p.machineCount, p.systemSourceCount = pickValue(r, 7, 7, 7, 8), pickValue(r, 3, 5)
	if !hasFullFaults {
		p.duration = min(p.duration, 4*time.Second)
	}
	p.commandInterval = pickValue(r, 200*time.Millisecond, 500*time.Millisecond)
	p.configCommandRate, p.systemMoveRate = pickValue(r, 0, .1, .3), p.systemMoveRate/3
	if p.category != categoryConditional && r.drawEvent(.5) && !hasFullFaults {
		// A split needs all three sources of its child, so few complete unless faults are short and follow the steps.
		p.category, p.links, p.duration, p.commandInterval = categorySplits, drawFocusedLinkFaults(r, p.links), 2*time.Second, 150*time.Millisecond
		p.faultInterval, p.maxFaultDuration, p.configFaultRate = time.Second, pickValue(r, 50*time.Millisecond, 300*time.Millisecond), pickValue(r, 0, .1, .2)
		p.links.methodLossRates[wire.MethodFeed], p.links.methodDelayRates[wire.MethodBackfill], p.links.methodDelayRates[wire.MethodConfigPaxos] = 0, 0, 0
		p.isDirectoryWriteFaulty, p.clientInterval, p.maxPartitionCount = false, 500*time.Millisecond, pickValue(r, 3, 5)
	}
	p.multipartRate, p.largeRate, p.chunkedRate = pickValue(r, 0, .15, .3), p.largeRate/3, pickValue(r, 0, .3)
	p.scratchRate, p.scratchKeys = pickValue(r, .05, .15, .4), []string{"p/x", "r/s/t"}
	if p.keyCount = len(objectKeys); p.category == categoryConditional {
		p.keyCount = 2
	} else if r.drawEvent(.3) {
		p.writeRate = .5 // For more reads and listings.
	}
}

// addMethodLosses gives a further loss rate to the methods that the category does not name. Tombstones and renewals are
// lost like the entries and chunks that they stand for. Any other method is lossy in one seed of 20.
func (p *profile) addMethodLosses(r random) {
	rates := p.links.methodLossRates
	rates[wire.MethodReplicateTombstones], rates[wire.MethodReplicateRenewal] = rates[wire.MethodReplicate], rates[wire.MethodReplicateChunk]
	rates[wire.MethodCommit] = pickValue(r, 0, .3, .9) // Values then stay accepted until they are overdue.
	p.burstRate = pickValue(r, 0, .1, .4)
	delays := p.links.methodDelayRates // Accept messages and notices are as late as the entries that they stand for.
	delays[wire.MethodInstancePaxos], delays[wire.MethodCommit] = max(delays[wire.MethodInstancePaxos], delays[wire.MethodReplicate]), delays[wire.MethodReplicate]
	lossyShare := pickValue(r, 0, 0, 0, .2)
	for method := range rpc.Method(math.MaxUint8) {
		if _, isNamed := rates[method]; r.drawEvent(lossyShare) && !isNamed {
			rates[method] = .3
		}
	}
}

// drawActions returns a random, non-empty subset of actions.
func drawActions[Action any](r random, probability float64, actions ...Action) (enabled []Action) {
	for _, action := range actions {
		if r.drawEvent(probability) {
			enabled = append(enabled, action)
		}
	}
	if len(enabled) == 0 {
		return []Action{pickValue(r, actions...)}
	}
	return enabled
}
