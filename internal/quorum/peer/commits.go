package peer

import (
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// commitDelay is how long a commit notice waits for others to the same node. Reads meanwhile count the votes (W5).
	commitDelay     = 5 * time.Millisecond
	maxBatchNotices = 1024
)

// commitQueue holds the commit notices that a Caller has not sent yet.
type commitQueue struct {
	mutex   sync.Mutex
	batches map[routing.NodeID]*commitBatch // Nil while no timer runs.
}

type commitBatch struct {
	address string
	notices []wire.CommitNotice
}

// QueueCommit sends notice to the possible voters of config soon, and once (W4). A source that misses it resolves the
// instance itself.
func (c *Caller) QueueCommit(config *routing.Config, notice wire.CommitNotice) {
	queue := &c.commits
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.batches == nil {
		queue.batches = map[routing.NodeID]*commitBatch{}
		time.AfterFunc(commitDelay, c.SendCommits)
	}
	for index := range config.GetPossibleVoters().All() {
		source := &config.Sources[index]
		batch := queue.batches[source.NodeID]
		if batch == nil {
			batch = &commitBatch{address: source.Address}
			queue.batches[source.NodeID] = batch
		}
		batch.notices = append(batch.notices, notice)
	}
}

// SendCommits sends the queued notices now.
func (c *Caller) SendCommits() {
	c.commits.mutex.Lock()
	batches := c.commits.batches
	c.commits.batches = nil
	c.commits.mutex.Unlock()
	for nodeID, batch := range batches {
		for notices := range slices.Chunk(batch.notices, maxBatchNotices) {
			request := rpc.Request{Method: wire.MethodCommit, Header: wire.Encode(&wire.CommitRequest{Notices: notices}), Timeout: DefaultTimeout,
				IsDeferrable: true, IsOneWay: true, Recipient: rpc.Recipient{NodeHash: wire.HashNodeID(nodeID)}}
			c.Transport.Send(c.Addresses.Resolve(nodeID, batch.address), request, func(rpc.Response, error) {})
		}
	}
}
