package console_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/app/console"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// sendRequest sends a GET if body is "", and a POST otherwise. headers alternates names and values.
func sendRequest(t *testing.T, url, body string, headers ...string) (statusCode int, responseBody []byte) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	responseBody, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, responseBody
}

func requireStatus(t *testing.T, expectedStatus int, url, body string, headers ...string) {
	t.Helper()
	statusCode, responseBody := sendRequest(t, url, body, headers...)
	require.Equal(t, expectedStatus, statusCode, "%s: %.200s", url, responseBody)
}

func formatLogin(accessKey, secretKey string) string {
	return fmt.Sprintf(`{"access_key": %q, "secret_key": %q}`, accessKey, secretKey)
}

func createSession(t *testing.T, url string) (token string) {
	statusCode, body := sendRequest(t, url+"/api/login", formatLogin(adminAccessKey, adminSecretKey))
	require.Equal(t, http.StatusOK, statusCode)
	var reply struct{ Token string }
	require.NoError(t, json.Unmarshal(body, &reply))
	return reply.Token
}

func TestAPIRequiresSession(t *testing.T) {
	cluster, url := startConsole(t)
	requireStatus(t, http.StatusUnauthorized, url+"/api/login", formatLogin(adminAccessKey, "wrong"))
	requireStatus(t, http.StatusUnauthorized, url+"/api/login", formatLogin("", ""))
	createSession(t, url)
	for path, body := range map[string]string{"status": "", "buckets": "", "bucket?name=clips": "", "move": "{}", "abort-move": "{}", "drain": "{}",
		"objects?bucket=clips": "", "object?bucket=clips&key=a": "", "download?bucket=clips&key=a": "", "keys": "", "create-key": "{}", "revoke-key": "{}"} {
		requireStatus(t, http.StatusUnauthorized, url+"/api/"+path, body)
		requireStatus(t, http.StatusUnauthorized, url+"/api/"+path, body, sessionHeader, "unknown")
	}
	require.Empty(t, cluster.listRequests())
}

func TestLogoutAndRevocationEndSession(t *testing.T) {
	cluster, url := startConsole(t)
	firstToken, secondToken := createSession(t, url), createSession(t, url)
	requireStatus(t, http.StatusOK, url+"/api/logout", "{}", sessionHeader, firstToken)
	requireStatus(t, http.StatusUnauthorized, url+"/api/status", "", sessionHeader, firstToken)
	requireStatus(t, http.StatusOK, url+"/api/status", "", sessionHeader, secondToken)
	cluster.isKeyRevoked.Store(true)
	requireStatus(t, http.StatusUnauthorized, url+"/api/status", "", sessionHeader, secondToken)
}

func TestFailedKeyLookupIsUnavailableRatherThanDenied(t *testing.T) {
	var isCutOff atomic.Bool
	site := console.New(console.Options{Admin: new(fakeCluster), Logger: slog.New(slog.DiscardHandler), LookupAdminSecret: func(string) (string, bool, error) {
		if isCutOff.Load() {
			return "", false, wire.NewError(wire.CodeUnavailable, "no quorum")
		}
		return adminSecretKey, true, nil
	}})
	server, guarded := httptest.NewServer(site), httptest.NewServer(site.RequireBasicAuth(http.NotFoundHandler()))
	defer server.Close()
	defer guarded.Close()
	token := createSession(t, server.URL)
	isCutOff.Store(true)
	requireStatus(t, http.StatusServiceUnavailable, server.URL+"/api/login", formatLogin(adminAccessKey, adminSecretKey))
	requireStatus(t, http.StatusServiceUnavailable, server.URL+"/api/status", "", sessionHeader, token)
	requireStatus(t, http.StatusServiceUnavailable, guarded.URL, "", "Authorization",
		"Basic "+base64.StdEncoding.EncodeToString([]byte(adminAccessKey+":"+adminSecretKey)))
}

func TestActionRejectsCrossSiteAndMalformedRequests(t *testing.T) {
	cluster, url := startConsole(t)
	token := createSession(t, url)
	const body = `{"node_id": "node-1"}`
	requireStatus(t, http.StatusForbidden, url+"/api/drain", body, sessionHeader, token, "Sec-Fetch-Site", "same-site")
	requireStatus(t, http.StatusForbidden, url+"/api/drain", body, sessionHeader, token, "Origin", "https://other.example")
	requireStatus(t, http.StatusBadRequest, url+"/api/drain", body, sessionHeader, token, "Content-Type", "text/plain")
	requireStatus(t, http.StatusBadRequest, url+"/api/drain", "{", sessionHeader, token)
	requireStatus(t, http.StatusNotFound, url+"/api/drain?node_id=node-1", "", sessionHeader, token)
	require.Empty(t, cluster.listRequests())
	requireStatus(t, http.StatusOK, url+"/api/drain", body, sessionHeader, token)
	require.Len(t, cluster.listRequests(), 1)
}
