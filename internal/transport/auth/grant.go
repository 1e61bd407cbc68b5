package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Temporary credentials are stored nowhere. The session token states a Grant, and the secret key is a MAC of that token
// under the parent key's secret. A node derives the secret key again, so an edited token matches no signature.

const (
	// MaxGrantLifetime is also the limit of a presigned URL.
	MaxGrantLifetime = 7 * 24 * time.Hour
	// MaxClockSkew is how far the clock of a signer or an issuer may differ from that of a node.
	MaxClockSkew = 15 * time.Minute
	// MaxSessionTokenLength exceeds the length of a token with the longest bucket name and prefix.
	MaxSessionTokenLength = 2048

	sessionTokenPrefix = "RST1."
)

// Grant is the part of its parent key's rights that a holder of temporary credentials has.
type Grant struct {
	ParentKey          string
	Bucket, Prefix     string
	MayRead, MayUpload bool
	ExpiresAt          time.Time // In whole seconds.
}

// TemporaryCredentials are the three values that an S3 client or a native one needs.
type TemporaryCredentials struct {
	AccessKey    string    `json:"access_key"`
	SecretKey    string    `json:"secret_key"`
	SessionToken string    `json:"session_token"`
	ExpiresAt    time.Time `json:"expires_at"`
}

// IssueCredentials returns the credentials of grant, which expire lifetime from now, rounded up to a second.
func IssueCredentials(grant Grant, parentSecret string, lifetime time.Duration) (TemporaryCredentials, error) {
	if lifetime <= 0 || lifetime > MaxGrantLifetime {
		return TemporaryCredentials{}, fmt.Errorf("lifetime is %v; it must be positive and at most %v", lifetime, MaxGrantLifetime)
	} else if strings.HasPrefix(grant.ParentKey, temporaryKeyPrefix) {
		return TemporaryCredentials{}, errors.New("temporary credentials cannot issue other credentials")
	} else if err := grant.validate(); err != nil {
		return TemporaryCredentials{}, err
	}
	grant.ExpiresAt = time.Unix(time.Now().Add(lifetime+time.Second-1).Unix(), 0).UTC()
	token := grant.FormatToken()
	return TemporaryCredentials{DeriveTemporaryKeyID(token), DeriveTemporarySecret(parentSecret, token), token, grant.ExpiresAt}, nil
}

func (g *Grant) validate() error {
	if err := object.ValidateKey(g.Prefix); err != nil && g.Prefix != "" {
		return fmt.Errorf("invalid prefix: %w", err)
	} else if !g.MayRead && !g.MayUpload {
		return errors.New("temporary credentials must allow reading, uploading or both")
	} else if g.ParentKey == "" {
		return errors.New("the parent access key is empty")
	}
	return routing.ValidateBucketName(g.Bucket)
}

// FormatToken returns the session token. The prefix is last, because only that field may contain the separator.
func (g *Grant) FormatToken() string {
	fields := fmt.Appendf(nil, "%s\n%s\n%t\n%t\n%d\n%s", g.ParentKey, g.Bucket, g.MayRead, g.MayUpload, g.ExpiresAt.Unix(), g.Prefix)
	return sessionTokenPrefix + base64.RawURLEncoding.EncodeToString(fields)
}

// IsSessionToken reports whether text, which identifies a caller, is meant as a session token and not as an access key.
func IsSessionToken(text string) bool { return strings.HasPrefix(text, sessionTokenPrefix) }

var errMalformedToken = errors.New("the session token is malformed")

// ParseSessionToken returns what token claims. The claim holds once its sender has proved DeriveTemporarySecret.
func ParseSessionToken(token string) (*Grant, error) {
	decoded, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(token, sessionTokenPrefix))
	fields := strings.SplitN(string(decoded), "\n", 6)
	if err != nil || len(fields) != 6 || len(token) > MaxSessionTokenLength {
		return nil, errMalformedToken
	}
	seconds, _ := strconv.ParseUint(fields[4], 10, 37) // After an error, FormatToken differs.
	grant := &Grant{ParentKey: fields[0], Bucket: fields[1], MayRead: fields[2] == "true", MayUpload: fields[3] == "true",
		ExpiresAt: time.Unix(int64(seconds), 0).UTC(), Prefix: fields[5]}
	if grant.validate() != nil || grant.FormatToken() != token {
		return nil, errMalformedToken
	}
	return grant, nil
}

// CheckExpiry returns an error from ExpiresAt on, and while more than MaxGrantLifetime remains. An issuer needs no
// node, so only this check bounds the lifetime.
func (g *Grant) CheckExpiry(now time.Time) error {
	if !now.Before(g.ExpiresAt) {
		return fmt.Errorf("the temporary credentials expired at %s", g.ExpiresAt.Format(time.RFC3339))
	} else if g.ExpiresAt.Sub(now) > MaxGrantLifetime+MaxClockSkew {
		return fmt.Errorf("the temporary credentials expire at %s; their lifetime must not exceed %v", g.ExpiresAt.Format(time.RFC3339), MaxGrantLifetime)
	}
	return nil
}

// GetParentKey returns "" if g is nil.
func (g *Grant) GetParentKey() string {
	if g == nil {
		return ""
	}
	return g.ParentKey
}

// GetPrefix returns "" if g is nil.
func (g *Grant) GetPrefix() string {
	if g == nil {
		return ""
	}
	return g.Prefix
}

func (g *Grant) String() string {
	verbs := "read and upload"
	if !g.MayUpload {
		verbs = "read"
	} else if !g.MayRead {
		verbs = "upload"
	}
	return fmt.Sprintf("%s keys with prefix %q in bucket %q", verbs, g.Prefix, g.Bucket)
}

// DeriveTemporaryKeyID returns the access key that accompanies token. SDKs cache signing keys by access key, so each token has its own.
func DeriveTemporaryKeyID(token string) string {
	return temporaryKeyPrefix + strings.TrimPrefix(DeriveAccessKeyID(token), accessKeyPrefix)
}

// DeriveTemporarySecret returns the secret key that accompanies token.
func DeriveTemporarySecret(parentSecret, token string) string {
	mac := hmac.New(sha256.New, []byte(parentSecret))
	mac.Write([]byte("reelstore temporary secret v1: " + token))
	return formatSecretKey(mac.Sum(nil))
}
