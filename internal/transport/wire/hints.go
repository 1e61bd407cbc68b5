package wire

import "github.com/reelhouse/reelstore/internal/model/routing"

// SenderIndex stands in Hints.Unreachable for the node that sends the hints, which need not be a source. It applies only
// if the config has no source at that index.
const SenderIndex = routing.MaxSourceCount - 1

// MinQueueingLoad is the lowest value in Hints.Loads that a node reaches only through queueing delay.
const MinQueueingLoad = 128

// MinStealPercent is the lowest Hints.StealPercent. A node with less is no slower than a busy one.
const MinStealPercent = 12
