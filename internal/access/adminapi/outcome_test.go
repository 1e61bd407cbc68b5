package adminapi_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// lossyTransport loses the reply to the first operation. It answers the later ones with laterCode or, if that is CodeOK, does not send them.
type lossyTransport struct {
	laterCode wire.Code
	hasLost   bool
}

func (*lossyTransport) IsConnected(string) bool { return true }

func (l *lossyTransport) Send(_ string, request rpc.Request, done func(rpc.Response, error)) {
	var envelope adminapi.Envelope
	switch _, err := envelope.UnmarshalMsg(request.Header); {
	case err != nil || envelope.Operation == adminapi.OperationPing:
		done(wire.EncodeResponse(&wire.Reply{Message: new(adminapi.Challenge)}, err), nil)
	case !l.hasLost:
		l.hasLost = true
		done(rpc.Response{}, rpc.ErrTimeout)
	case l.laterCode == wire.CodeOK:
		done(rpc.Response{}, rpc.ErrNotSent)
	default:
		done(wire.EncodeResponse(nil, wire.NewError(l.laterCode, "refused")), nil)
	}
}

func getError[Reply any](_ Reply, err error) error { return err }

// listChanges returns a call of each changing operation with ctx and client, by command.
func listChanges(ctx context.Context, client *adminapi.Client) map[string]func() error {
	return map[string]func() error{
		"limits":         func() error { return getError(client.UpdateLimits(ctx, adminapi.LimitsRequest{MovesPerNode: new(0)})) },
		"rebalance":      func() error { return getError(client.Rebalance(ctx, adminapi.RebalanceRequest{})) },
		"finalize":       func() error { return getError(client.FinalizeUpgrade(ctx)) },
		"drain":          func() error { return getError(client.DrainNode(ctx, adminapi.DrainRequest{NodeID: "a"})) },
		"node remove":    func() error { return client.RemoveNode(ctx, "a") },
		"confirm-disk":   func() error { return client.ConfirmDisk(ctx, "a") },
		"key revoke":     func() error { return client.RevokeKey(ctx, "key") },
		"webhook set":    func() error { return getError(client.SetWebhook(ctx, "hook", "http://receiver/")) },
		"webhook remove": func() error { return client.RemoveWebhook(ctx, "hook") },
		"abort-move":     func() error { return getError(client.AbortMove(ctx, "clips")) },
		"stop import":    func() error { return getError(client.StopImport(ctx, "clips")) },
		"force promote":  func() error { return getError(client.ForcePromotion(ctx, "clips")) },
		"detach":         func() error { return client.DetachBucket(ctx, "clips") },
	}
}

func TestChangeWithLostReplyHasUnknownOutcome(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		transport := new(lossyTransport)
		for name, change := range listChanges(t.Context(), adminapi.NewClient(transport, []string{"a"})) {
			for laterCode, refusalCode := range map[wire.Code]wire.Code{wire.CodeOK: wire.CodeUnavailable, wire.CodePreconditionFailed: wire.CodePreconditionFailed} {
				*transport = lossyTransport{laterCode: laterCode}
				assert.Equal(t, wire.CodeOutcomeUnknown, wire.GetCode(change()), "%s, then %v", name, laterCode)
				assert.Equal(t, refusalCode, wire.GetCode(change()), "%s without a lost reply", name)
			}
		}
	})
}

func TestReadWithLostReplyIsUnavailable(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		newClient := func() *adminapi.Client { return adminapi.NewClient(new(lossyTransport), []string{"a"}) }
		for index, err := range []error{
			getError(newClient().GetDrain(t.Context(), "a")),
			getError(newClient().UpdateLimits(t.Context(), adminapi.LimitsRequest{})),
			getError(newClient().Rebalance(t.Context(), adminapi.RebalanceRequest{IsDryRun: true})),
			getError(newClient().HandOver(t.Context(), adminapi.HandoverRequest{Step: adminapi.HandoverDescribe})),
			getError(newClient().ForceRecover(t.Context(), adminapi.ForceRecoverRequest{IsConfirmed: true})), // Its dry run fails.
		} {
			assert.Equal(t, wire.CodeUnavailable, wire.GetCode(err), "request %d", index)
		}
	})
}

func TestRepeatedWebhookRemovalSucceeds(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		client := adminapi.NewClient(&lossyTransport{laterCode: wire.CodeNotFound}, []string{"a"})
		assert.NoError(t, client.RemoveWebhook(t.Context(), "hook"))
		assert.Equal(t, wire.CodeNotFound, wire.GetCode(client.RemoveWebhook(t.Context(), "hook")))
	})
}
