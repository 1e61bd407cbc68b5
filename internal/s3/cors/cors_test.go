package cors

import (
	"encoding/xml"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const testDocument = `<CORSConfiguration><CORSRule><AllowedOrigin>https://*.example.com</AllowedOrigin><AllowedMethod>PUT</AllowedMethod>
	<AllowedHeader>x-amz-*</AllowedHeader><AllowedHeader>Content-Type</AllowedHeader></CORSRule></CORSConfiguration>`

func TestFindRule(t *testing.T) {
	configuration, err := Parse(testDocument)
	require.NoError(t, err)
	require.NotNil(t, configuration.FindRule("https://app.example.com", "PUT", "content-type, X-Amz-Date"))
	require.Nil(t, configuration.FindRule("https://app.example.com", "PUT", "content-type-2"))
	require.Nil(t, configuration.FindRule("https://app.example.com", "GET", ""))
	require.Nil(t, configuration.FindRule("https://example.com", "PUT", ""))
	require.Nil(t, configuration.FindRule("https://app.example.com.test", "PUT", ""))
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	for valid, invalid := range map[string]string{"PUT": "PATCH", "https://*": "*://*", "CORSRule": "Rule", "AllowedOrigin": "Origin"} {
		_, err := Parse(strings.ReplaceAll(testDocument, valid, invalid))
		require.Error(t, err, invalid)
	}
}

func FuzzNormalizedDocumentIsValid(f *testing.F) {
	f.Add(testDocument)
	f.Fuzz(func(t *testing.T, document string) {
		if configuration, err := Parse(document); err == nil {
			normalized, err := xml.Marshal(configuration)
			require.NoError(t, err)
			reparsed, err := Parse(string(normalized))
			require.NoError(t, err)
			require.Equal(t, configuration.Rules, reparsed.Rules)
		}
	})
}
