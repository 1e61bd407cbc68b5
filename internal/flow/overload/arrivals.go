package overload

import "maps"

const (
	// MaxHotFlowCount bounds the flows that are limited by themselves, since a connection must be told of each.
	MaxHotFlowCount = 8
	// dominantShare of the arrivals is far above the tenth that the hottest bucket usually draws.
	dominantShare = 0.25
	// The weights are halved when their sum reaches maxArrivalWeight. From a quarter of it on, a share is no accident.
	maxArrivalWeight = 256
	// queueShareWeight makes a flow whose requests are slow dominant, although it has few arrivals.
	queueShareWeight = 8
)

// arrivalCounter finds the flows that dominate the recent arrivals.
type arrivalCounter struct {
	weights     map[uint64]float64 // By flow.
	totalWeight float64
}

// recordArrival counts a request of a flow that holds queueShare of the queue.
func (c *arrivalCounter) recordArrival(flow uint64, queueShare float64) {
	weight := 1 + queueShareWeight*queueShare
	c.weights[flow] += weight
	if c.totalWeight += weight; c.totalWeight < maxArrivalWeight {
		return
	}
	c.totalWeight /= 2
	maps.DeleteFunc(c.weights, func(_ uint64, weight float64) bool { return weight <= 1 })
	for flow := range c.weights {
		c.weights[flow] /= 2
	}
}

func (c *arrivalCounter) removeDominantFlow() (dominant uint64, isFound bool) {
	highestWeight := dominantShare * max(c.totalWeight, maxArrivalWeight/4)
	for flow, weight := range c.weights {
		if weight > highestWeight {
			dominant, highestWeight, isFound = flow, weight, true
		}
	}
	if isFound {
		delete(c.weights, dominant)
		c.totalWeight -= highestWeight
	}
	return dominant, isFound
}

func (c *arrivalCounter) reset() {
	clear(c.weights)
	c.totalWeight = 0
}
