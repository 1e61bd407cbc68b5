// Package auth derives the keys and certificates of a cluster from its one secret, and generates access keys and temporary credentials.
package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

const (
	redactedText       = "[redacted]"
	accessKeyPrefix    = "RS"
	temporaryKeyPrefix = "RT"
)

// Secret is the cluster secret. Packages fmt, log/slog and encoding/* print it redacted; only Format reveals it.
// Package fmt cannot call methods on unexported fields, so a struct that may be printed must not hold a Secret in one.
type Secret [32]byte

// GenerateSecret returns a random Secret.
func GenerateSecret() Secret {
	var secret Secret
	_, _ = rand.Read(secret[:]) // rand.Read never returns an error.
	return secret
}

// ParseSecret is the inverse of Secret.Format. It ignores surrounding white space. Its errors never quote text.
func ParseSecret(text string) (Secret, error) {
	var secret Secret
	text = strings.TrimSpace(text)
	if expected := hex.EncodedLen(len(secret)); len(text) != expected {
		return Secret{}, fmt.Errorf("cluster secret has %d characters, expected %d hexadecimal digits", len(text), expected)
	}
	if _, err := hex.Decode(secret[:], []byte(text)); err != nil {
		return Secret{}, errors.New("cluster secret contains a character that is not a hexadecimal digit")
	}
	if secret == (Secret{}) {
		return Secret{}, errors.New("cluster secret is all zeros")
	}
	return secret, nil
}

// Format returns the secret as 64 hexadecimal digits.
func (s Secret) Format() string { return hex.EncodeToString(s[:]) }

// String returns a placeholder.
func (Secret) String() string { return redactedText }

// GoString returns a placeholder.
func (Secret) GoString() string { return redactedText }

// MarshalText returns a placeholder.
func (Secret) MarshalText() ([]byte, error) { return []byte(redactedText), nil }

// DeriveKey returns a 32-byte key that reveals neither the secret nor the key of any other purpose.
func (s Secret) DeriveKey(purpose string) []byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("reelstore key v1: " + purpose))
	return mac.Sum(nil)
}

// GenerateAccessKey returns a random access key ID of 20 characters and its secret of 40, the lengths that S3 uses.
func GenerateAccessKey() (id, secret string) {
	random := GenerateSecret()
	return accessKeyPrefix + rand.Text()[:18], formatSecretKey(random[:])
}

var accessKeyPattern = regexp.MustCompile("^((" + accessKeyPrefix + "|" + temporaryKeyPrefix + ")[A-Z2-7]{18})?$")

// RedactUnlessAccessKey returns text for a log if it is empty or has the form of an access key ID. Any other text that a
// user has passed as an ID may be a secret key.
func RedactUnlessAccessKey(text string) string {
	if !accessKeyPattern.MatchString(text) {
		return redactedText
	}
	return text
}

// formatSecretKey adds a prefix, which keeps a command line from parsing the secret as a flag.
func formatSecretKey(random []byte) string {
	return "s" + base64.RawURLEncoding.EncodeToString(random)[:39]
}

// DeriveAccessKeyID returns an ID in the format of GenerateAccessKey that does not reveal requestID.
func DeriveAccessKeyID(requestID string) string {
	digest := sha256.Sum256([]byte(requestID))
	return accessKeyPrefix + base32.StdEncoding.EncodeToString(digest[:])[:18]
}
