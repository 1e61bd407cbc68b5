package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

// createKey returns once every node knows the key.
func (s *scenario) createKey(bucket string, right adminapi.Right) *adminapi.Key {
	s.waitForRegistration()
	key := s.issueKey(bucket, right)
	for _, name := range s.names {
		require.NoError(s.t, s.getMachine(name).getNode().Directory.Refresh(s.t.Context()))
	}
	return key
}

func (s *scenario) issueKey(bucket string, right adminapi.Right) *adminapi.Key {
	key, err := s.newAdminVia("e").CreateKey(s.t.Context(), "", map[string]adminapi.Right{bucket: right})
	require.NoError(s.t, err)
	return key
}

func (s *scenario) setPublicRead(isPublic bool) error {
	return s.getMachine("e").getNode().Admin.UpdateSettings(s.t.Context(), mainBucket, func(settings *routing.Settings) { settings.IsPublicRead = isPublic })
}

func (s *scenario) newKeyTransport(accessKey string) rpc.Transport {
	return &endpoint{network: s.network, name: accessKey, principal: rpc.Principal{AccessKey: accessKey}}
}

// callWithKey sends one request about the main bucket to the node called via, which may forward it.
func (s *scenario) callWithKey(accessKey, via string, method rpc.Method) wire.Code {
	target := wire.Target{BucketID: s.bucketID, ConfigVersion: 1, MayForward: true}
	request := map[rpc.Method]wire.Message{
		wire.MethodGet:   &wire.GetRequest{Target: target, Key: testKey},
		wire.MethodList:  &wire.ListRequest{Target: target, Limit: 1},
		wire.MethodToken: &wire.TokenRequest{Target: target, Key: testKey},
	}[method]
	response, err := wire.Call(s.t.Context(), s.newKeyTransport(accessKey), via, rpc.Request{Method: method, Header: wire.Encode(request), Timeout: dispatch.DefaultTimeout})
	require.NoError(s.t, err)
	_, err = wire.DecodeResponse(response, nil)
	return wire.GetCode(err)
}

// cutOffFromDirectory leaves name connected to all nodes but the system bucket's sources.
func (s *scenario) cutOffFromDirectory(name string) {
	both := append([]string{name}, systemNames...)
	s.network.rejectMessages(matchCrossing(name), matchSender(both...), matchReceiver(both...))
}

// f runs the command, and cannot reach d itself.
func TestRevocationReachesNodeThatIsCutOffFromDirectory(t *testing.T) {
	runScenario(t, func(s *scenario) {
		accessKey := s.createKey(mainBucket, adminapi.RightWrite).AccessKey
		s.cutOffFromDirectory("d")
		require.Equal(s.t, wire.CodeOK, s.callWithKey(accessKey, "d", wire.MethodToken))
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey))
		for _, name := range s.names {
			require.Equal(s.t, wire.CodeDenied, s.callWithKey(accessKey, name, wire.MethodToken), "node %s", name)
		}
		s.getMachine("d").crashProcess()
		s.startMachines("d")
		require.Equal(s.t, wire.CodeDenied, s.callWithKey(accessKey, "d", wire.MethodToken))
	})
}

func TestRevocationNamesUnconfirmedNodesUntilTheyConfirm(t *testing.T) {
	runScenario(t, func(s *scenario) {
		accessKey := s.createKey(mainBucket, adminapi.RightWrite).AccessKey
		partition := s.isolateMachines("d")
		for range 2 {
			err := s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey)
			require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err))
			require.ErrorContains(s.t, err, "[d]")
		}
		require.Equal(s.t, wire.CodeDenied, s.callWithKey(accessKey, "a", wire.MethodToken))
		partition.releaseMessages()
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey))
		require.Equal(s.t, wire.CodeDenied, s.callWithKey(accessKey, "d", wire.MethodToken))
	})
}

func TestUnconfirmedKeyIsUnavailableRatherThanDenied(t *testing.T) {
	runScenario(t, func(s *scenario) {
		require.NoError(s.t, s.getMachine("d").getNode().Directory.Refresh(s.t.Context()))
		s.cutOffFromDirectory("d")
		accessKey := s.issueKey(adminapi.AllBuckets, adminapi.RightAdmin).AccessKey
		require.Equal(s.t, wire.CodeUnavailable, s.callWithKey(accessKey, "d", wire.MethodGet))
		_, err := adminapi.NewClient(s.newKeyTransport(accessKey), []string{"d"}).ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: mainBucket})
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err))
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(s.newAdminVia("d").ConfirmDisk(s.t.Context(), "unknown")))
		require.Equal(s.t, wire.CodeDenied, s.callWithKey("unknown", "e", wire.MethodGet))
	})
}

// The source a and the forwarder d both admit the read under the public config, and meet the private one while they serve it.
func TestPublicReadIsDecidedFromConfirmedConfig(t *testing.T) {
	for _, via := range []string{"a", "d"} {
		for _, method := range []rpc.Method{wire.MethodGet, wire.MethodList} {
			runScenario(t, func(s *scenario) {
				require.NoError(s.t, s.setPublicRead(true))
				accessKey := s.createKey("other", adminapi.RightRead).AccessKey
				s.putOn("a", "b", "c")
				require.Equal(s.t, wire.CodeOK, s.callWithKey(accessKey, via, method))
				s.hideConfigChanges("a", "d")
				s.network.rejectMessages(matchSender("d"), matchReceiver("b", "c"))
				require.NoError(s.t, s.setPublicRead(false))
				require.Equal(s.t, wire.CodeDenied, s.callWithKey(accessKey, via, method), "method %d via %s", method, via)
			})
		}
	}
}

// hideConfigChanges lets names learn of a config only from the answers to their own requests about a key.
func (s *scenario) hideConfigChanges(names ...string) {
	for _, name := range names {
		s.cutOffFromDirectory(name)
	}
	s.network.rejectMessages(matchRequests(wire.MethodExchangeConfig, wire.MethodConfigPaxos, wire.MethodProbe), matchReceiver(names...))
}
