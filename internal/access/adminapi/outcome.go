package adminapi

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// readOnlyOperations change nothing. So a new operation counts as a change by default.
var readOnlyOperations = []string{
	OperationPing, OperationGetStatus, OperationListNodes, OperationListAddresses, OperationGetDrain, OperationCheckStop,
	OperationListBuckets, OperationListNames, OperationListConfigs, OperationShowBucket, OperationGetSplit, OperationCheckQuorum,
	OperationListWebhooks, OperationGetStandby, OperationGetImport, OperationListKeys,
}

// IsReadOnly reports whether no request of operation changes anything.
func IsReadOnly(operation string) bool { return slices.Contains(readOnlyOperations, operation) }

func isChange(operation string, request any) bool {
	switch request := request.(type) {
	case LimitsRequest:
		return request != LimitsRequest{}
	case RebalanceRequest:
		return !request.IsDryRun
	case ForceRecoverRequest:
		return request.IsConfirmed
	case HandoverRequest:
		return request.Step != HandoverDescribe
	}
	return !IsReadOnly(operation)
}

// executeOperation is callWithFailover for callers that need no more than the outcome. A change fails with
// CodeOutcomeUnknown if any attempt may have taken effect. reply may be nil.
func (c *Client) executeOperation(ctx context.Context, operation string, request, reply any) error {
	isRepeated, err := c.callWithFailover(ctx, operation, request, reply)
	if !isChange(operation, request) {
		return err
	}
	return classifyChange(isRepeated, err)
}

// classifyChange returns CodeOutcomeUnknown in place of a failure if an attempt may have taken effect, or may still do so.
// The refusal of a later attempt proves nothing, because the earlier one may have caused it.
func classifyChange(isRepeated bool, err error) error {
	if err != nil && isRepeated || wire.GetCode(err) == wire.CodeInternal {
		return wire.NewError(wire.CodeOutcomeUnknown, "an attempt may have been executed; last error: %v", err)
	}
	return err
}
