package node

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/storage"
)

// stampInterval bounds the writes that a backup can lack, if its restore over the data directory passes for the original.
const stampInterval = time.Second

// renewStamps calls Replicas.RenewStamp after each stampInterval in which the feed has advanced, until ctx ends.
func (n *Node) renewStamps(ctx context.Context) {
	var stampedSequence, sequence uint64
	for clock.Sleep(ctx, stampInterval) == nil {
		err := n.Store.Update(func(transaction *storage.Transaction) error {
			sequence = transaction.GetLastSequence()
			return nil
		})
		if err == nil && sequence != stampedSequence {
			n.Replicas.RenewStamp()
			stampedSequence = sequence
		}
	}
}
