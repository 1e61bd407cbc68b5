package s3

import (
	"cmp"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/s3/signature"
	"github.com/reelhouse/reelstore/internal/transport/auth"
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
	key, err := r.server.options.Directory.LookupAccessKey(r.ctx, cmp.Or(grant.GetParentKey(), r.claim.AccessKey))
	if err != nil {
		return err
	} else if key == nil {
		return s3error.New(s3error.InvalidAccessKeyID, "the access key does not exist or was revoked")
	}
	secret := key.Secret
	if grant != nil {
		secret = auth.DeriveTemporarySecret(secret, sessionToken)
	}
	if err := r.server.verifier.Verify(&r.claim, secret, &r.Request, r.hostBucket); err != nil {
		return err
	}
	r.caller = directory.Caller{Key: key, Grant: grant}
	return nil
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
	} else if err := grant.CheckExpiry(r.server.options.Clock()); err != nil {
		return nil, s3error.New(s3error.ExpiredToken, "%v", err)
	}
	return grant, nil
}
