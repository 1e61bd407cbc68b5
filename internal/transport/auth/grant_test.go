package auth

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSessionTokenRoundTrips(t *testing.T) {
	parentKey, _ := GenerateAccessKey()
	for _, prefix := range []string{"", "users/é\ntrue\n", strings.Repeat("p", 1024)} {
		grant := Grant{ParentKey: parentKey, Bucket: strings.Repeat("b", 63), Prefix: prefix, MayUpload: true}
		issued, err := IssueCredentials(grant, "secret", MaxGrantLifetime)
		require.NoError(t, err)
		parsed, err := ParseSessionToken(issued.SessionToken)
		require.NoError(t, err)
		grant.ExpiresAt = issued.ExpiresAt
		require.Equal(t, &grant, parsed)
		require.NoError(t, parsed.CheckExpiry(issued.ExpiresAt.Add(-1)))
		require.ErrorContains(t, parsed.CheckExpiry(issued.ExpiresAt), "expired at")
		require.NoError(t, parsed.CheckExpiry(issued.ExpiresAt.Add(-MaxGrantLifetime-MaxClockSkew)))
		require.ErrorContains(t, parsed.CheckExpiry(issued.ExpiresAt.Add(-MaxGrantLifetime-MaxClockSkew-1)), "lifetime must not exceed")

		for _, malformed := range []string{"", issued.SessionToken[len(sessionTokenPrefix):], issued.SessionToken + "\n", issued.SessionToken[:40]} {
			_, err := ParseSessionToken(malformed)
			require.ErrorIs(t, err, errMalformedToken)
		}
	}
}

func TestInvalidGrantIsNotIssued(t *testing.T) {
	for expected, test := range map[string]struct {
		grant    Grant
		lifetime time.Duration
	}{
		"lifetime is 0s":      {Grant{ParentKey: "RS1", Bucket: "clips", MayRead: true}, 0},
		"at most 168h":        {Grant{ParentKey: "RS1", Bucket: "clips", MayRead: true}, MaxGrantLifetime + 1},
		"invalid bucket name": {Grant{ParentKey: "RS1", Bucket: "*", MayRead: true}, time.Hour},
		"invalid prefix":      {Grant{ParentKey: "RS1", Bucket: "clips", Prefix: "\xff", MayRead: true}, time.Hour},
		"must allow":          {Grant{ParentKey: "RS1", Bucket: "clips"}, time.Hour},
		"cannot issue":        {Grant{ParentKey: DeriveTemporaryKeyID("token"), Bucket: "clips", MayRead: true}, time.Hour},
	} {
		_, err := IssueCredentials(test.grant, "secret", test.lifetime)
		require.ErrorContains(t, err, expected)
	}
}
