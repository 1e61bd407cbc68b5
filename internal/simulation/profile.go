package simulation

import (
	"time"

	"github.com/reelhouse/reelstore/internal/node"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

// profile holds the parameters of one seed. Each seed disables a random subset of the faults and commands, because a
// run with all of them at once rarely gets far (swarm testing).
type profile struct {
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

	clientCount, keyCount int
	clientInterval        time.Duration
	// Probabilities of a write among operations, and of each kind among writes.
	writeRate, deleteRate, conditionalRate, chunkedRate, largeRate, multipartRate float64
}

func drawProfile(r random) profile {
	p := profile{
		machineCount: pickValue(r, 4, 5, 6, 6), systemSourceCount: 3,
		timing: node.Timing{DiscardGrace: pickValue(r, time.Millisecond, time.Second), AbortTimeout: pickValue(r, time.Second, 5*time.Second),
			DeadTimeout: pickValue(r, 5*time.Second, node.DefaultDeadTimeout)},
		duration: pickValue(r, 4*time.Second, 8*time.Second, 12*time.Second),

		links: linkFaults{lossRate: pickValue(r, 0, 0, .005, .03), delayRate: pickValue(r, 0, .01, .05, .15), duplicateRate: pickValue(r, 0, .05),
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
		chunkedRate: pickValue(r, 0, .3), largeRate: pickValue(r, 0, 0, 0, 0, .03), multipartRate: pickValue(r, 0, 0, .15),
	}
	if p.machineCount == 6 && r.drawEvent(.7) {
		p.systemSourceCount = 5
	}
	return p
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
