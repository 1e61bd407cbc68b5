package simulation

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/webhook"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R17: d is no source, and its copy of the directory lacks the change.
func TestLookupFindsBucketThatHasJustBeenPublished(t *testing.T) {
	runScenario(t, func(s *scenario) {
		transport := s.newKeyTransport(s.createKey("other", adminapi.RightRead).AccessKey)
		lookUpBucket := func() wire.Code {
			response, err := wire.Call(s.t.Context(), transport, "d",
				rpc.Request{Method: wire.MethodLookup, Header: wire.Encode(&wire.LookupRequest{Name: mainBucket}), Timeout: commandTimeout})
			require.NoError(s.t, err)
			_, err = wire.DecodeResponse(response, nil)
			return wire.GetCode(err)
		}
		s.hideConfigChanges("d")
		require.Equal(s.t, wire.CodeDenied, lookUpBucket())
		require.NoError(s.t, s.setPublicRead(true))
		require.Equal(s.t, wire.CodeOK, lookUpBucket())
	})
}

func TestRequestWithACLNeedsOnlyPartitionOfItsKey(t *testing.T) {
	s := startSizedGatewayScenario(t, 12)
	owner, gateway := s.createKey(mainBucket, adminapi.RightAdmin), s.startGateway("d")
	s.completeSplit(splitPoint, "ijk")
	gateway.assertStatus(http.StatusOK, owner, http.MethodPut, objectPath)
	s.network.rejectMessages(matchReceiver("a", "b", "c"))
	gateway.assertStatus(http.StatusOK, owner, http.MethodPut, objectPath, "x-amz-acl", "private")
	gateway.assertStatus(http.StatusOK, owner, http.MethodGet, bucketPath+"?max-keys=0&prefix="+testKey)
}

// The nodes that may deliver the events do not follow the directory.
func TestWebhookPostsNothingUnderReplacedSettings(t *testing.T) {
	for _, replaced := range []string{"URL", "rules"} {
		t.Run(replaced, func(t *testing.T) {
			requests := make(chan string, 1000)
			receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				requests <- request.URL.Path + " " + string(body)
			}))
			t.Cleanup(receiver.Close)
			s := startGatewayScenario(t)
			setSettings := func(path, ruleID string) {
				_, err := s.newAdminVia("e").SetWebhook(t.Context(), "receiver", receiver.URL+path)
				require.NoError(t, err)
				require.NoError(t, s.getMachine("e").getNode().Webhooks.ReplaceRules(t.Context(), s.getConfig(),
					[]webhook.Rule{{ID: ruleID, TargetName: "receiver", Events: []string{"s3:ObjectCreated:*"}}}))
			}
			waitForEvent := func(key string) string {
				for {
					select {
					case request := <-requests:
						if strings.Contains(request, key) {
							return request
						}
					case <-time.After(progressTimeout):
						t.Fatalf("no event of key %q has arrived", key)
					}
				}
			}
			setSettings("/original", "original")
			s.putKey("first-key", 100)
			waitForEvent("first-key")

			s.blockDirectoryFeed("a", "b", "c")
			if replaced == "URL" {
				setSettings("/replacement", "original")
			} else {
				setSettings("/original", "replacement")
			}
			s.putKey("second-key", 100)
			require.Contains(t, waitForEvent("second-key"), "replacement")
		})
	}
}
