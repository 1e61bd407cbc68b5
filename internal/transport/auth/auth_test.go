package auth

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseSecretInvertsFormatAndNeverQuotesItsInput(t *testing.T) {
	secret := GenerateSecret()
	parsed, err := ParseSecret(" " + secret.Format() + "\n")
	require.NoError(t, err)
	require.Equal(t, secret, parsed)
	for _, text := range []string{secret.Format()[1:], "z" + secret.Format()[1:], strings.Repeat("0", 64)} {
		_, err := ParseSecret(text)
		require.Error(t, err)
		require.NotContains(t, err.Error(), text[8:24])
	}
}

func TestPrintedSecretsAreIndistinguishable(t *testing.T) {
	printSecret := func(secret Secret) string {
		var output bytes.Buffer
		options := struct{ Secret Secret }{secret}
		for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%q", "%x"} {
			fmt.Fprintf(&output, verb+verb, secret, options)
		}
		require.NoError(t, json.NewEncoder(&output).Encode(options))
		record := slog.NewRecord(time.Time{}, slog.LevelInfo, "start", 0)
		record.Add("secret", secret, "options", options)
		require.NoError(t, slog.NewTextHandler(&output, nil).Handle(t.Context(), record))
		require.NoError(t, slog.NewJSONHandler(&output, nil).Handle(t.Context(), record))
		return output.String()
	}
	require.Equal(t, printSecret(GenerateSecret()), printSecret(GenerateSecret()))
}

func TestDerivedValuesDependOnlyOnSecretAndPurpose(t *testing.T) {
	first, second := GenerateSecret(), GenerateSecret()
	restored, err := ParseSecret(first.Format())
	require.NoError(t, err)
	require.Equal(t, first.DeriveKey("a"), restored.DeriveKey("a"))
	require.NotEqual(t, first.DeriveKey("a"), first.DeriveKey("b"))
	require.NotEqual(t, first.DeriveKey("a"), second.DeriveKey("a"))
	require.Equal(t, first.GetCACertificate(), restored.GetCACertificate())
}

func TestServerCertificateVerifiesOnlyUnderItsOwnCA(t *testing.T) {
	secret := GenerateSecret()
	certificate, err := x509.ParseCertificate(secret.NewServerTLSConfig().Certificates[0].Certificate[0])
	require.NoError(t, err)
	verifyUnder := func(issuer Secret) error {
		roots, err := ParseCACertificate(issuer.GetCACertificate())
		require.NoError(t, err)
		config := NewClientTLSConfig(roots)
		_, err = certificate.Verify(x509.VerifyOptions{Roots: config.RootCAs, DNSName: config.ServerName, CurrentTime: config.Time()})
		return err
	}
	require.NoError(t, verifyUnder(secret))
	require.Error(t, verifyUnder(GenerateSecret()))
	_, err = ParseCACertificate("not PEM")
	require.Error(t, err)
}

func TestAccessKeysAreRandomAndSafeOnCommandLines(t *testing.T) {
	id, secret := GenerateAccessKey()
	otherID, otherSecret := GenerateAccessKey()
	require.Regexp(t, `^[A-Z0-9]{20}$`, id)
	require.Regexp(t, `^\w[\w-]{39}$`, secret)
	require.NotEqual(t, id, otherID)
	require.NotEqual(t, secret, otherSecret)
}
