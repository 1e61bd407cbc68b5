package s3

import (
	"cmp"
	"context"
	"fmt"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/s3/signature"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const sessionTokenHeader = "x-amz-security-token"

func (r *request) authenticateClient() (err error) {
	sessionToken := r.Headers.Get(sessionTokenHeader)
	if r.claim, err = signature.ParseClaim(&r.Request, r.server.options.Clock()); err != nil || r.claim.AccessKey == "" && sessionToken == "" {
		return err
	}
	if r.operation.isListing && r.claim.HasUnsignedQuery() {
		return s3error.New(s3error.AccessDenied, "a URL for %s must have a signature of version 4, because version 2 does not cover the prefix", r.operation.name)
	}
	// Version 2 does not sign the subresources of DeleteBucketEncryption, PutBucketOwnershipControls and others, so their URLs equal each other.
	if r.claim.HasUnsignedQuery() && (r.operation == createBucketOperation || r.operation == deleteBucketOperation || r.key == "" && r.Query.Has("ownershipControls")) {
		return s3error.New(s3error.AccessDenied, "a URL for %s must have a signature of version 4, because version 2 does not identify the operation", r.operation.name)
	}
	return r.verifyClaim(sessionToken)
}

// verifyClaim sets the request's caller. sessionToken is "" unless the claim is one of temporary credentials.
func (r *request) verifyClaim(sessionToken string) error {
	grant, err := r.parseGrant(sessionToken)
	if err != nil {
		return err
	}
	server := r.server
	key, err := server.lookupValidKey(r.ctx, cmp.Or(grant.GetParentKey(), r.claim.AccessKey), grant)
	if err != nil {
		return err
	}
	secret := key.Secret
	if grant != nil {
		secret = auth.DeriveTemporarySecret(secret, sessionToken)
	}
	if err := server.verifier.Verify(&r.claim, secret, &r.Request, r.hostBucket); err != nil {
		return err
	}
	if r.caller = (directory.Caller{Key: key, Grant: grant}); !r.isRead() { // A client can delay its body for any time.
		r.ctx = requester.WithCredentialCheck(r.ctx, func(ctx context.Context) error {
			_, err := server.lookupValidKey(ctx, key.ID, grant) // The rights of a key never change.
			return err
		})
	}
	return nil
}

// lookupValidKey returns the access key called id, unless it is revoked or grant, which may be nil, has expired.
func (s *Server) lookupValidKey(ctx context.Context, id string, grant *auth.Grant) (*directory.AccessKey, error) {
	key, err := s.options.Directory.LookupAccessKey(ctx, id)
	if grant != nil {
		now := s.options.Clock()
		if err := grant.CheckExpiry(now); err != nil && now.Before(grant.ExpiresAt) {
			return nil, wrapDenial(s3error.New(s3error.InvalidToken, "%v", err))
		} else if err != nil {
			return nil, wrapDenial(s3error.New(s3error.ExpiredToken, "%v", err))
		}
	}
	if err == nil && key == nil {
		return nil, wrapDenial(s3error.New(s3error.InvalidAccessKeyID, "the access key does not exist or was revoked"))
	}
	return key, err
}

// wrapDenial adds wire.CodeDenied to an S3 error, so that the layers below the gateway take it for a final refusal.
func wrapDenial(err error) error {
	return fmt.Errorf("%w: %w", &wire.Status{Code: wire.CodeDenied}, err)
}

// parseGrant returns nil if sessionToken is "".
func (r *request) parseGrant(sessionToken string) (*auth.Grant, error) {
	if sessionToken == "" {
		return nil, nil
	}
	grant, err := auth.ParseSessionToken(sessionToken)
	if err != nil {
		return nil, s3error.New(s3error.InvalidToken, "%v", err)
	} else if auth.DeriveTemporaryKeyID(sessionToken) != r.claim.AccessKey {
		return nil, s3error.New(s3error.InvalidToken, "the session token does not belong to access key %q", r.claim.AccessKey)
	}
	return grant, nil
}
