package simulation

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const lowerPath = bucketPath + "/" + lowerKey

// Each request is the first after the change. d is a source of nothing, and i is one of the child.
func TestStaleGatewayFollowsACLOnEveryPartition(t *testing.T) {
	s := startSizedGatewayScenario(t, 12)
	owner, live := s.createKey(mainBucket, adminapi.RightAdmin), s.startGateway("e")
	live.assertStatus(http.StatusOK, owner, http.MethodPut, objectPath)
	live.assertStatus(http.StatusOK, owner, http.MethodPut, lowerPath)
	s.completeSplit(splitPoint, "ijk")
	require.NoError(t, s.getMachine("d").getNode().Directory.Refresh(t.Context()))
	s.hideConfigChanges("a", "d", "i")
	for _, name := range []string{"a", "d", "i"} {
		stale := s.startGateway(name)
		for _, path := range []string{objectPath, lowerPath, bucketPath, bucketPath + "?prefix=" + testKey} {
			require.NoError(t, s.setPublicRead(true))
			stale.assertStatus(http.StatusOK, nil, http.MethodGet, path)
			require.NoError(t, s.setPublicRead(false))
			stale.assertStatus(http.StatusForbidden, nil, http.MethodGet, path)
		}
	}
}

func TestGatewayWithoutDirectoryFindsChildThroughParent(t *testing.T) {
	s := startSizedGatewayScenario(t, 12)
	owner, stale := s.createKey(mainBucket, adminapi.RightAdmin), s.startGateway("d")
	stale.assertStatus(http.StatusOK, owner, http.MethodPut, objectPath)
	s.hideConfigChanges("d")
	s.completeSplit(splitPoint, "ijk")
	stale.assertStatus(http.StatusOK, owner, http.MethodPut, lowerPath) // The answer brings the parent's config without the child.
	stale.assertStatus(http.StatusOK, owner, http.MethodGet, objectPath)
}

func TestStaleGatewayFollowsCORSRules(t *testing.T) {
	const origin = "https://app.example.com"
	s := startSizedGatewayScenario(t, 12)
	setRules := func(document string) {
		require.NoError(t, s.getMachine("e").getNode().Admin.UpdateSettings(t.Context(), mainBucket, func(settings *routing.Settings) {
			settings.IsPublicRead, settings.CORS = true, document
		}))
	}
	rules := "<CORSConfiguration><CORSRule><AllowedOrigin>" + origin + "</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
	setRules(rules)
	s.completeSplit(splitPoint, "ijk")
	require.NoError(t, s.getMachine("d").getNode().Directory.Refresh(t.Context()))
	s.hideConfigChanges("d")
	stale := s.startGateway("d")
	for _, method := range []string{http.MethodGet, http.MethodOptions} {
		for _, path := range []string{objectPath, lowerPath} {
			for _, document := range []string{"", rules} {
				setRules(document)
				request, err := http.NewRequestWithContext(t.Context(), method, stale.url+path, nil)
				require.NoError(t, err)
				request.Header, request.Close = http.Header{"Origin": {origin}, "Access-Control-Request-Method": {http.MethodGet}}, true
				response, err := http.DefaultClient.Do(request)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, document != "", response.Header.Get("Access-Control-Allow-Origin") == origin, "%s %s", method, path)
			}
		}
	}
}

func TestCopyCrossesSplitThatGatewayHasNotSeen(t *testing.T) {
	for name, prepare := range map[string]func(*scenario){
		"settled": func(s *scenario) { s.completeSplit(splitPoint, "ijk") },
		"joint": func(s *scenario) {
			block := s.network.rejectMessages(matchSplitProposal(routing.SplitCommitted))
			s.beginSplit(splitPoint, "ijk")
			s.waitForCapture(block)
		},
	} {
		for _, keys := range [][2]string{{lowerKey, testKey}, {testKey, lowerKey}} {
			t.Run(name+"/to "+keys[1], func(t *testing.T) {
				s := startSizedGatewayScenario(t, 12)
				owner, stale, live := s.createKey(mainBucket, adminapi.RightAdmin), s.startGateway("d"), s.getMachine("e").getNode().Dispatcher
				body := bytes.Repeat([]byte("x"), object.MaxInlineSize+1)
				entry, _, err := live.UploadBody(t.Context(), mainBucket, keys[0], bytes.NewReader(body), -1)
				require.NoError(t, err)
				entry.Key = keys[0]
				_, err = live.Write(t.Context(), mainBucket, &entry, nil, dispatch.WriteOptions{})
				require.NoError(t, err)
				stale.assertStatus(http.StatusOK, owner, http.MethodGet, bucketPath)
				s.blockDirectoryFeed("d")
				prepare(s)

				target := bucketPath + "/" + keys[1]
				stale.assertStatus(http.StatusOK, owner, http.MethodPut, target, "X-Amz-Copy-Source", bucketPath+"/"+keys[0])
				s.removeFaults()
				s.waitForCondition("the split has committed", func() bool { return s.getOwner(testKey).PartitionID != s.partitionID })
				require.True(t, string(body) == s.startGateway("e").assertStatus(http.StatusOK, owner, http.MethodGet, target))
			})
		}
	}
}

func TestSharedBlobsNeverDangleAfterSplit(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		dispatcher := s.newClientVia(stepTimeout).dispatcher
		body := bytes.Repeat([]byte("x"), object.MaxInlineSize+1)
		require.NoError(s.t, s.copyDuringSplit(dispatcher, body, dispatch.WriteOptions{}))
		s.healCluster()
		found, err := dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
		require.NoError(s.t, err)
		s.requireBody(dispatcher, found, body)
	})
}
