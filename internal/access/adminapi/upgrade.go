package adminapi

import "context"

// FinalizeReply is the result of OperationFinalizeUpgrade.
type FinalizeReply struct {
	PreviousVersion uint8 `json:"previous_version"`
	ClusterVersion  uint8 `json:"cluster_version"`
}

// FinalizeUpgrade raises the cluster version to the highest that a node supports, after which no node can roll back. It fails with
// CodePreconditionFailed while a node is down or does not support that version.
func (c *Client) FinalizeUpgrade(ctx context.Context) (*FinalizeReply, error) {
	return callOperation[FinalizeReply](ctx, c, OperationFinalizeUpgrade, struct{}{})
}
