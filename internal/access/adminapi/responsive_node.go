package adminapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// A client with a Timeout cannot spend it on one silent node. A command must not run on two nodes at once without need,
// so the client hedges pings instead of the command.

const (
	pingHedgeDelay = 100 * time.Millisecond
	// A node that runs a command is pinged after Client.Timeout divided by silenceDivisor, and has as long to answer.
	silenceDivisor = 6
)

var errNodeSilent = errors.New("it stopped answering pings")

// rotateAddresses returns addresses from firstIndex on, followed by those before it.
func rotateAddresses(addresses []string, firstIndex int) []string {
	firstIndex %= max(len(addresses), 1)
	return slices.Concat(addresses[firstIndex:], addresses[:firstIndex])
}

// sendToResponsiveNode performs one attempt at the first of addresses to answer a ping. It ends the attempt if that node
// falls silent while another answers.
func (c *Client) sendToResponsiveNode(ctx context.Context, addresses []string, operation string, request, reply any) (address string, isSent bool, err error) {
	if address, err = c.findResponsiveNode(ctx, addresses, pingHedgeDelay); err != nil {
		return address, false, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func(addresses []string, interval time.Duration) {
		for clock.Sleep(ctx, interval) == nil {
			if responsive, err := c.findResponsiveNode(ctx, addresses, interval); err == nil && responsive != addresses[0] {
				cancel(errNodeSilent)
			}
		}
	}(rotateAddresses(addresses, slices.Index(addresses, address)), c.Timeout/silenceDivisor)
	if isSent, err = c.sendAttempt(ctx, address, false, operation, request, reply); errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	return address, isSent, err
}

// findResponsiveNode hedges a ping across addresses, and returns the first node that answers it. The first hedge follows
// firstHedgeDelay. After an error, address is the node that caused it.
func (c *Client) findResponsiveNode(ctx context.Context, addresses []string, firstHedgeDelay time.Duration) (address string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type pingResult struct {
		address string
		err     error
	}
	results, hedgeDelay := make(chan pingResult, len(addresses)), firstHedgeDelay
	for sentCount, failedCount := 0, 0; failedCount < len(addresses); hedgeDelay = pingHedgeDelay {
		if sentCount < len(addresses) {
			next := addresses[sentCount]
			sentCount++
			go func() { results <- pingResult{next, c.pingNode(ctx, next, c.Timeout)} }()
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.address, nil
			} else if failedCount++; !errors.Is(err, rpc.ErrUnauthenticated) {
				address, err = result.address, result.err
			}
		case <-time.After(hedgeDelay):
		case <-ctx.Done():
			return cmp.Or(address, addresses[0]), cmp.Or(err, ctx.Err())
		}
	}
	return address, err
}
