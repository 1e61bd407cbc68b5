package client

import (
	"time"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

// Grant limits temporary credentials. They never exceed the rights of the access key that issues them.
type Grant struct {
	Bucket string
	// Prefix is the start of every key that the credentials reach, and of every prefix that they list or watch. It is
	// compared as text: "users/1" includes "users/10/a", so a prefix usually ends with "/".
	Prefix string
	// MayRead allows reading, listing and watching objects, their versions and their tags.
	MayRead bool
	// MayUpload allows storing objects, also over existing ones, but no delete and no change of tags.
	MayUpload bool
	// Lifetime must be positive, and at most 7 days.
	Lifetime time.Duration
}

// Credentials are temporary. They go into [Options], or into an S3 client as its access key, secret key and session token.
type Credentials struct {
	AccessKey    string    `json:"access_key"`
	SecretKey    string    `json:"secret_key"`
	SessionToken string    `json:"session_token"`
	ExpiresAt    time.Time `json:"expires_at"`
}

// IssueCredentials returns credentials that end at their expiry, or when this client's access key is revoked. It sends no request.
func (c *Client) IssueCredentials(grant Grant) (Credentials, error) {
	issued, err := auth.IssueCredentials(auth.Grant{ParentKey: c.accessKey, Bucket: grant.Bucket, Prefix: grant.Prefix,
		MayRead: grant.MayRead, MayUpload: grant.MayUpload}, *c.secretKey, grant.Lifetime)
	return Credentials(issued), wrapError(c.lifetime, "issue credentials", grant.Bucket, "", convertInvalid(err))
}
