package adminapi

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// StopCheckRequest names nodes that would stop together.
type StopCheckRequest struct {
	NodeIDs []routing.NodeID `json:"node_ids"`
}

// StopCheck tells whether every partition keeps a quorum of current voters without some nodes. It reserves nothing.
type StopCheck struct {
	IsSafe      bool   `json:"safe"`
	UnsafeCount int    `json:"unsafe_count"`     // Of the partitions that may have no quorum.
	Reason      string `json:"reason,omitempty"` // About the first of them.
}

// CheckStop polls all nodes, and tells whether nodeIDs may stop now.
func (c *Client) CheckStop(ctx context.Context, nodeIDs []routing.NodeID) (*StopCheck, error) {
	return callOperation[StopCheck](ctx, c, OperationCheckStop, StopCheckRequest{NodeIDs: nodeIDs})
}

// WaitForSafeStop blocks until nodeIDs may stop. onCheck receives every result.
func (c *Client) WaitForSafeStop(ctx context.Context, nodeIDs []routing.NodeID, onCheck func(*StopCheck)) error {
	return pollUntil(ctx, "the recovery of the other nodes", time.Second, func() (bool, error) {
		check, err := c.CheckStop(ctx, nodeIDs)
		if err != nil {
			return false, err
		}
		onCheck(check)
		return check.IsSafe, nil
	})
}
