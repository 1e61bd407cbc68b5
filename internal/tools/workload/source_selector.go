package workload

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// A pipeline leaves a source whose latency exceeds maxPipelineLatency, and slowSourceFactor times that of another. One that
	// stayed with a slow node would end long after all others. See journal/designs/load-generator.md.
	maxPipelineLatency = 250 * time.Millisecond
	slowSourceFactor   = 4
	// refusalLatency is the least latency as which a refusal for overload counts.
	refusalLatency = bulkQueueingAllowance
)

// pipelineSource is a node to which a pipeline may send.
type pipelineSource struct {
	address string
	latency *health.Estimate // Shared by the pipelines of a transfer.
	client  *client          // nil until the source is selected.
}

func (s *pipelineSource) recordOutcome(latency time.Duration, err error) {
	if wire.GetCode(err) == wire.CodeOverloaded {
		latency = max(latency, refusalLatency)
	}
	s.latency.AddSample(time.Now(), latency)
}

// sourceSelector chooses the one source to which a pipeline sends. It is safe for concurrent use.
type sourceSelector struct {
	createClient func(address string) *client
	sources      []*pipelineSource

	mutex   sync.Mutex
	current *pipelineSource
}

// newSourceSelector starts at a random source of config. latencies holds a *health.Estimate by address. The caller must call closeClients.
func newSourceSelector(config *routing.Config, latencies *sync.Map, createClient func(address string) *client) *sourceSelector {
	s := &sourceSelector{createClient: createClient}
	for index := range config.GetNewSet().All() {
		address := config.Sources[index].Address
		latency, _ := latencies.LoadOrStore(address, new(health.Estimate))
		s.sources = append(s.sources, &pipelineSource{address: address, latency: latency.(*health.Estimate)}) //nolint:forcetypeassert // The map holds one type.
	}
	rand.Shuffle(len(s.sources), func(i, j int) { s.sources[i], s.sources[j] = s.sources[j], s.sources[i] })
	s.current = s.sources[0]
	return s
}

// selectSource returns the source for the next request. One without a sample counts as the fastest.
func (s *sourceSelector) selectSource() *pipelineSource {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, other := range s.sources {
		if s.current.latency.GetLatency() > max(maxPipelineLatency, slowSourceFactor*other.latency.GetLatency()) {
			s.current = other
		}
	}
	if s.current.client == nil {
		s.current.client = s.createClient(s.current.address)
	}
	return s.current
}

func (s *sourceSelector) closeClients() {
	for _, source := range s.sources {
		if source.client != nil {
			source.client.Close()
		}
	}
}
