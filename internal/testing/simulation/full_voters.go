package simulation

import (
	"time"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// categoryFullVoters lets writes race on few keys while disks are nearly full, so that many phases of R7 are repeated with the reserve.
const categoryFullVoters category = "full voters"

// applyFullVoters turns the profile into one of categoryFullVoters.
func (p *profile) applyFullVoters(r random) {
	p.category, p.links = categoryFullVoters, drawFocusedLinkFaults(r, p.links)
	p.duration, p.faultInterval, p.maxFaultDuration = 4*time.Second, 300*time.Millisecond, pickValue(r, time.Second, 4*time.Second)
	p.commandInterval, p.clientInterval, p.clientCount = pickValue(r, 500*time.Millisecond, 3*time.Second), 100*time.Millisecond, 5
	p.keyCount, p.writeRate, p.newKeyRate, p.largeRate = pickValue(r, 1, 2), .7, 0, 0
	p.links.methodLossRates[wire.MethodInstancePaxos], p.links.methodDelayRates[wire.MethodInstancePaxos] = pickValue(r, .05, .2), pickValue(r, .05, .3)
	p.links.methodDelayRates[wire.MethodReplicate] = pickValue(r, .2, .7)
}
