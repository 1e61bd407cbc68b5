package s3test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersioningWithExcludedPrefixesIsRefused(t *testing.T) {
	path := "/" + createBucket(t) + "?versioning="
	response, body := sendSigned(t, http.MethodPut, path,
		"<VersioningConfiguration><Status>Enabled</Status><ExcludedPrefixes><Prefix>tmp/</Prefix></ExcludedPrefixes></VersioningConfiguration>")
	require.Equal(t, http.StatusNotImplemented, response.StatusCode)
	require.Contains(t, body, "ExcludedPrefixes")
	_, body = sendSigned(t, http.MethodGet, path, "")
	require.NotContains(t, body, "Enabled")
	response, body = sendSigned(t, http.MethodPut, path, "<VersioningConfiguration><MfaDelete>Disabled</MfaDelete><Status>Enabled</Status></VersioningConfiguration>")
	require.Equal(t, http.StatusOK, response.StatusCode, body)
}
