package admin

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// executionTarget is where an operation runs.
type executionTarget uint8

const (
	onAnyNode executionTarget = iota
	onLeader                  // Which has the load reports and the placer. Without one, the node that was called polls by itself.
)

type operation struct {
	accessLevel     accessLevel
	executionTarget executionTarget
	serve           func(ctx context.Context, principal caller, body []byte) (any, error)
}

func newOperation[Request, Reply any](allowed accessLevel, target executionTarget, serve func(context.Context, caller, *Request) (Reply, error)) operation {
	return operation{allowed, target, func(ctx context.Context, principal caller, body []byte) (any, error) {
		request := new(Request)
		if err := json.Unmarshal(body, request); err != nil {
			return nil, wire.NewError(wire.CodeInvalid, "malformed request: %v", err)
		}
		return serve(ctx, principal, request)
	}}
}

// empty is the request or reply of an operation that has none.
type empty struct{}

func (s *Service) listOperations() map[string]operation {
	return map[string]operation{
		adminapi.OperationPing:              newOperation(forAnyKey, onAnyNode, func(context.Context, caller, *empty) (empty, error) { return empty{}, nil }),
		adminapi.OperationInitialize:        newOperation(forPeers, onAnyNode, s.initializeCluster),
		operationDescribe:                   newOperation(forPeers, onAnyNode, s.describeNode),
		operationJoin:                       newOperation(forPeers, onAnyNode, s.joinCluster),
		operationPushRevocation:             newOperation(forPeers, onAnyNode, s.servePushRevocation),
		operationSyncSurvivor:               newOperation(forPeers, onAnyNode, s.serveSyncSurvivor),
		operationInvite:                     newOperation(forPeers, onAnyNode, s.serveInvitation),
		operationAnnounceNode:               newOperation(forPeers, onAnyNode, s.serveAnnouncement),
		operationRaiseVersion:               newOperation(forPeers, onAnyNode, s.serveRaiseVersion),
		operationPingPeers:                  newOperation(forPeers, onAnyNode, s.servePingPeers),
		operationListUnregistered:           newOperation(forPeers, onAnyNode, s.listAnnouncedNodes),
		adminapi.OperationGetStatus:         newOperation(forClusterAdmins, onLeader, s.getStatus),
		adminapi.OperationRebalance:         newOperation(forClusterAdmins, onLeader, s.rebalanceCluster),
		adminapi.OperationUpdateLimits:      newOperation(forClusterAdmins, onLeader, s.updateLimits),
		adminapi.OperationFinalizeUpgrade:   newOperation(forClusterAdmins, onLeader, s.finalizeUpgrade),
		adminapi.OperationListNodes:         newOperation(forClusterAdmins, onLeader, s.listNodes),
		adminapi.OperationListAddresses:     newOperation(forAnyKey, onAnyNode, s.listAddresses),
		adminapi.OperationDrainNode:         newOperation(forClusterAdmins, onLeader, s.drainNode),
		adminapi.OperationGetDrain:          newOperation(forClusterAdmins, onLeader, s.getDrain),
		adminapi.OperationRemoveNode:        newOperation(forClusterAdmins, onLeader, s.removeNode),
		adminapi.OperationConfirmDisk:       newOperation(forClusterAdmins, onAnyNode, s.confirmDisk),
		adminapi.OperationCheckStop:         newOperation(forClusterAdmins, onLeader, s.checkStop),
		adminapi.OperationCreateBucket:      newOperation(forAnyKey, onAnyNode, s.serveCreateBucket),
		adminapi.OperationListBuckets:       newOperation(forAnyKey, onLeader, s.listBuckets),
		adminapi.OperationListNames:         newOperation(forAnyKey, onAnyNode, s.listBucketNames),
		adminapi.OperationListConfigs:       newOperation(forAnyKey, onAnyNode, s.listConfigs),
		adminapi.OperationShowBucket:        newOperation(forAnyKey, onAnyNode, s.showBucket),
		adminapi.OperationDeleteBucket:      newOperation(forAnyKey, onAnyNode, s.serveDeleteBucket),
		adminapi.OperationSetVersioning:     newOperation(forAnyKey, onAnyNode, s.setVersioning),
		adminapi.OperationSetLifecycle:      newOperation(forAnyKey, onAnyNode, s.setLifecycle),
		adminapi.OperationSetQuota:          newOperation(forClusterAdmins, onAnyNode, s.setQuota),
		adminapi.OperationStartRestore:      newOperation(forAnyKey, onAnyNode, s.startRestore),
		adminapi.OperationMoveBucket:        newOperation(forClusterAdmins, onLeader, s.moveBucket),
		adminapi.OperationSplitBucket:       newOperation(forClusterAdmins, onLeader, s.splitBucket),
		adminapi.OperationGetSplit:          newOperation(forClusterAdmins, onLeader, s.getSplitProgress),
		adminapi.OperationAbortMove:         newOperation(forClusterAdmins, onAnyNode, s.abortMove),
		adminapi.OperationForceRecover:      newOperation(forClusterAdmins, onLeader, s.forceRecover),
		adminapi.OperationCheckQuorum:       newOperation(forClusterAdmins, onAnyNode, s.serveQuorumCheck),
		adminapi.OperationDeliverRevocation: newOperation(forClusterAdmins, onAnyNode, s.serveDeliveredRevocation),
		adminapi.OperationCreateKey:         newOperation(forClusterAdmins, onAnyNode, s.createKey),
		adminapi.OperationListKeys:          newOperation(forClusterAdmins, onAnyNode, s.listKeys),
		adminapi.OperationRevokeKey:         newOperation(forClusterAdmins, onAnyNode, s.revokeKey),
		adminapi.OperationSetWebhook:        newOperation(forClusterAdmins, onAnyNode, s.setWebhook),
		adminapi.OperationListWebhooks:      newOperation(forClusterAdmins, onAnyNode, s.listWebhooks),
		adminapi.OperationRemoveWebhook:     newOperation(forClusterAdmins, onAnyNode, s.removeWebhook),
		adminapi.OperationReplicateBucket:   newOperation(forClusterAdmins, onAnyNode, s.replicateBucket),
		adminapi.OperationGetStandby:        newRootOperation(s, forAnyKey, s.options.Standbys.DescribeStandby),
		adminapi.OperationPromoteBucket:     newOperation(forClusterAdmins, onAnyNode, s.promoteBucket),
		adminapi.OperationAbortPromotion:    newRootOperation(s, forClusterAdmins, s.options.Standbys.AbortPromotion),
		adminapi.OperationForcePromotion:    newRootOperation(s, forClusterAdmins, s.options.Standbys.ForcePromotion),
		adminapi.OperationDetachBucket:      newOperation(forClusterAdmins, onAnyNode, s.detachBucket),
		adminapi.OperationHandOver:          newOperation(forAnyKey, onAnyNode, s.handOverBucket),
		adminapi.OperationStartImport:       newOperation(forClusterAdmins, onAnyNode, s.startImport),
		adminapi.OperationGetImport:         newRootOperation(s, forClusterAdmins, s.options.Imports.DescribeImport),
		adminapi.OperationStopImport:        newRootOperation(s, forClusterAdmins, s.options.Imports.StopImport),
	}
}

func (s *Service) serveCall(ctx context.Context, call *rpc.Call, envelope *adminapi.Envelope) (wire.Reply, error) {
	if !call.Principal.IsPeer {
		envelope.IsForwarded, envelope.AccessKey = false, call.Principal.AccessKey
	}
	if call.Principal.Grant != nil && envelope.Operation == adminapi.OperationPing { // A client sends its command only after a ping.
		return wire.Reply{Message: new(adminapi.Challenge)}, nil
	} else if call.Principal.Grant != nil {
		err := wire.NewError(wire.CodeDenied, "temporary credentials cannot inspect or administer buckets or the cluster")
		s.auditOperation(call, envelope, nil, err)
		return wire.Reply{}, err
	}
	if envelope.ChallengeID != 0 {
		return s.commands.resumeCommand(call, envelope.ChallengeID)
	}
	current, isKnown := s.operations[envelope.Operation]
	if !isKnown {
		return wire.Reply{}, wire.NewError(wire.CodeInvalid, "unknown admin operation %q", envelope.Operation)
	}
	// The node's copy of the directory cannot advance while its disk hangs, so the caller must try another node.
	if err := s.local.checkDisk(); err != nil && current.accessLevel != forPeers {
		return wire.Reply{}, err
	}
	authorize := func(ctx context.Context) (caller, error) {
		return s.authorizeCaller(ctx, call.Principal.IsPeer && envelope.AccessKey == "", envelope, current.accessLevel)
	}
	principal, err := authorize(ctx)
	if err != nil {
		s.auditOperation(call, envelope, nil, err)
		return wire.Reply{}, err
	}
	return s.commands.startCommand(call, func(ctx context.Context, checkWaiting func(context.Context) error) ([]byte, error) {
		// A client can delay its answer to a challenge until its key has been revoked.
		ctx = requester.WithWaitCheck(ctx, func(ctx context.Context) error {
			err := checkWaiting(ctx)
			if err == nil {
				_, err = authorize(ctx)
			}
			return err
		})
		reply, err := s.executeOperation(ctx, current, principal, call, envelope)
		s.auditOperation(call, envelope, reply, err)
		return reply, err
	})
}

// executeOperation returns the body of the reply.
func (s *Service) executeOperation(ctx context.Context, current operation, principal caller, call *rpc.Call, envelope *adminapi.Envelope) ([]byte, error) {
	if current.executionTarget == onLeader && !envelope.IsForwarded {
		if body, isServed, err := s.forwardToLeader(ctx, *envelope, call); isServed {
			return body, err
		}
	}
	// The handler ends a little before the caller's timeout, so that its error, which names the cause, still arrives.
	ctx, cancel := context.WithDeadline(ctx, call.ReceivedAt.Add(call.Timeout*9/10))
	defer cancel()
	result, err := current.serve(ctx, principal, call.Body)
	if err != nil {
		return nil, convertError(err)
	}
	return json.Marshal(result)
}

// convertError returns the status of err with the context that wrapping added. A redirect or a cancellation, which an
// admin client cannot act on, becomes a retryable code.
func convertError(err error) error {
	status, isStatus := errors.AsType[*wire.Status](err)
	switch {
	case !isStatus && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)):
		return wire.NewError(wire.CodeOutcomeUnknown, "%v", err)
	case !isStatus || error(status) == err && status.Code != wire.CodeRedirect: //nolint:errorlint // Tests whether err is wrapped.
		return err
	case status.Code == wire.CodeRedirect:
		return wire.NewError(wire.CodeUnavailable, "%v", err)
	}
	return wire.NewError(status.Code, "%s", strings.Replace(err.Error(), status.Error(), status.Message, 1))
}

// forwardToLeader relays call to the leader, if there is one and it answers.
func (s *Service) forwardToLeader(ctx context.Context, envelope adminapi.Envelope, call *rpc.Call) (body json.RawMessage, isServed bool, err error) {
	address := s.leadership.GetLeaderAddress(int(s.nodeCount.Load()))
	// The alternative is to connect to every node, so the wait for a busy leader grows with the cluster.
	pingTimeout := s.getPollInterval() - 500*time.Millisecond
	if address == "" || adminapi.Send(ctx, s.options.Transport, address, pingTimeout, adminapi.Envelope{Operation: adminapi.OperationPing}, empty{}, nil) != nil {
		return nil, false, nil
	}
	if !json.Valid(call.Body) {
		return nil, false, nil // The local handler names the cause.
	}
	envelope.IsForwarded = true
	err = s.callPeer(ctx, address, call.Timeout, envelope, json.RawMessage(call.Body), &body)
	return body, true, err
}

// callPeer performs an operation on the node at address. A failure of the transport becomes CodeUnavailable.
func (s *Service) callPeer(ctx context.Context, address string, timeout time.Duration, envelope adminapi.Envelope, request, reply any) error {
	err := adminapi.Send(ctx, s.options.Transport, address, timeout, envelope, request, reply)
	if _, isStatus := errors.AsType[*wire.Status](err); err != nil && !isStatus {
		return wire.NewError(wire.CodeUnavailable, "%s at %s: %v", envelope.Operation, address, err)
	}
	return err
}
