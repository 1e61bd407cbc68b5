package adminapi

import (
	"context"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Operations on webhooks.
const (
	OperationSetWebhook    = "webhook.set"
	OperationListWebhooks  = "webhook.list"
	OperationRemoveWebhook = "webhook.remove"
)

// Webhook describes a receiver of notifications.
type Webhook struct {
	Name   string `json:"name"`
	URL    string `json:"url"`
	ARN    string `json:"arn"`
	Secret string `json:"secret,omitempty"` // Only in the reply to SetWebhook.
}

// WebhookRequest names a webhook. Only SetWebhook uses URL.
type WebhookRequest struct {
	Name string `json:"name"`
	URL  string `json:"url,omitempty"`
}

// SetWebhook creates a webhook, or changes its URL. It returns the secret, which a change keeps.
func (c *Client) SetWebhook(ctx context.Context, name, url string) (*Webhook, error) {
	return callOperation[Webhook](ctx, c, OperationSetWebhook, WebhookRequest{Name: name, URL: url})
}

// ListWebhooks returns every webhook without its secret, ordered by name.
func (c *Client) ListWebhooks(ctx context.Context) ([]Webhook, error) {
	return listAllPages[Webhook](ctx, c, OperationListWebhooks, "")
}

// RemoveWebhook deletes a webhook. It fails with CodeNotFound if there is none, unless an unanswered attempt may have deleted it.
func (c *Client) RemoveWebhook(ctx context.Context, name string) error {
	isRepeated, err := c.callWithFailover(ctx, OperationRemoveWebhook, WebhookRequest{Name: name}, nil)
	if isRepeated && wire.GetCode(err) == wire.CodeNotFound {
		return nil
	}
	return classifyChange(isRepeated, err)
}
