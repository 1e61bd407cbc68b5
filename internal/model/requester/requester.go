// Package requester lets the layers that execute a request consult the layer that received it, through the context.
package requester

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

type (
	waitCheckKey       struct{}
	credentialCheckKey struct{}
	authorizerKey      struct{}
)

// WithWaitCheck returns a context for a client's command. check returns nil only if the client was still waiting for the
// result at some time during that call of check. A nil check is for the steps that finish a decided command. It removes
// both the wait check and the credential check of ctx.
func WithWaitCheck(ctx context.Context, check func(context.Context) error) context.Context {
	if check == nil {
		ctx = WithCredentialCheck(ctx, nil)
	}
	return context.WithValue(ctx, waitCheckKey{}, check)
}

// IsCommand reports whether ctx has a wait check.
func IsCommand(ctx context.Context) bool { return getWaitCheck(ctx) != nil }

// CheckWaiting returns an error if the command of ctx may have been abandoned. It belongs between the read of a version
// and a write that is conditional on that version. Whatever the client does after it has given up then either follows
// the write or makes it fail, however long the write is delayed. CheckCredentials comes last, because a client can delay the wait check.
func CheckWaiting(ctx context.Context) error {
	if check := getWaitCheck(ctx); check != nil {
		if err := check(ctx); err != nil {
			return err
		}
	}
	return CheckCredentials(ctx)
}

func getWaitCheck(ctx context.Context) func(context.Context) error {
	check, _ := ctx.Value(waitCheckKey{}).(func(context.Context) error)
	return check
}

// WithCredentialCheck returns a context for a request that its client can keep open. check returns an error once the
// client's credentials have been revoked or have expired.
func WithCredentialCheck(ctx context.Context, check func(context.Context) error) context.Context {
	return context.WithValue(ctx, credentialCheckKey{}, check)
}

// CheckCredentials runs the credential check of ctx, if it has one. It precedes each step that stores something.
func CheckCredentials(ctx context.Context) error {
	if check, _ := ctx.Value(credentialCheckKey{}).(func(context.Context) error); check != nil {
		return check(ctx)
	}
	return nil
}

// WithAuthorizer returns a context for a request that names a bucket, whose name may pass to another bucket meanwhile.
func WithAuthorizer(ctx context.Context, authorize func(*routing.Config) error) context.Context {
	return context.WithValue(ctx, authorizerKey{}, authorize)
}

// Authorize returns an error if the request of ctx must not use config, to which a name has been resolved.
func Authorize(ctx context.Context, config *routing.Config) error {
	if authorize, isSet := ctx.Value(authorizerKey{}).(func(*routing.Config) error); isSet {
		return authorize(config)
	}
	return nil
}
