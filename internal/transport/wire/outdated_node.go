package wire

import "github.com/reelhouse/reelstore/internal/transport/rpc"

var errOutdatedNode = NewError(CodeUnavailable, "the calling node runs an earlier release, with another peer protocol: upgrade it")

// isFromOutdatedNode reports whether call comes from a node of disk format 3. Its handshake equals that of the command line,
// but only a node names a recipient or calls a peer method.
func isFromOutdatedNode(call *rpc.Call) bool {
	return call.UsesClientProtocol && call.Principal.IsPeer && (IsPeerMethod(call.Method) || call.Recipient != rpc.Recipient{})
}
