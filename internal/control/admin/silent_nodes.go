package admin

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A node that does not answer may hold the newest data, config or directory entry. So a forced recovery starts only if
// the operator has declared each such node destroyed (R19).

// checkSilentNodes returns an error that names the next command, unless request declares each of silentNodeIDs destroyed.
func checkSilentNodes(request *adminapi.ForceRecoverRequest, silentNodeIDs []routing.NodeID) error {
	undeclared := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(silentNodeIDs))), func(nodeID routing.NodeID) bool {
		return slices.Contains(request.Destroyed, nodeID)
	})
	if len(undeclared) == 0 {
		return nil
	}
	next := *request
	next.Destroyed = slices.Concat(request.Destroyed, undeclared)
	return wire.NewError(wire.CodePreconditionFailed, "nodes %v do not answer, and may hold newer data of bucket %s; start them or, "+
		"if they never return with their data, run: %s", undeclared, request.Name, next.FormatCommand())
}
