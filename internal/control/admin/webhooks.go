package admin

import (
	"cmp"
	"context"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/webhook"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// webhookPageSize keeps a page of the longest URLs within rpc.MaxFrameSize.
const webhookPageSize = 250

func describeWebhook(target *webhook.Target) adminapi.Webhook {
	return adminapi.Webhook{Name: target.Name, URL: target.URL, ARN: webhook.FormatARN(target.Name)}
}

func (s *Service) setWebhook(ctx context.Context, _ caller, request *adminapi.WebhookRequest) (reply adminapi.Webhook, err error) {
	if err := cmp.Or(webhook.ValidateTargetName(request.Name), webhook.ValidateURL(request.URL)); err != nil {
		return reply, wire.WrapInvalid(err)
	}
	err = webhook.OpenTargets(s.options.Directory).Update(ctx, request.Name, func(target *webhook.Target) (*webhook.Target, error) {
		target = cmp.Or(target, webhook.NewTarget(request.Name))
		target.URL = request.URL
		reply = describeWebhook(target)
		reply.Secret = target.FormatSecret()
		return target, nil
	})
	return reply, err
}

func (s *Service) listWebhooks(ctx context.Context, _ caller, request *adminapi.PageRequest) (*adminapi.Page[adminapi.Webhook], error) {
	if err := s.options.Directory.Refresh(ctx); err != nil {
		return nil, err
	}
	if request.Limit <= 0 || request.Limit > webhookPageSize {
		request.Limit = webhookPageSize
	}
	return selectPage(webhook.OpenTargets(s.options.Directory).List(), request, func(target *webhook.Target) string { return target.Name }, describeWebhook), nil
}

func (s *Service) removeWebhook(ctx context.Context, _ caller, request *adminapi.WebhookRequest) (empty, error) {
	if err := webhook.ValidateTargetName(request.Name); err != nil {
		return empty{}, wire.WrapInvalid(err)
	}
	hasExisted := false
	err := webhook.OpenTargets(s.options.Directory).Update(ctx, request.Name, func(target *webhook.Target) (*webhook.Target, error) {
		hasExisted = hasExisted || target != nil
		return nil, nil
	})
	if err == nil && !hasExisted {
		err = wire.NewError(wire.CodeNotFound, "webhook %q does not exist", request.Name)
	}
	return empty{}, err
}
