package simulation

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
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
	target := wire.Target{PartitionID: s.partitionID, ConfigVersion: 1, MayForward: true}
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
func (s *scenario) cutOffFromDirectory(name string) *interceptor {
	both := append([]string{name}, systemNames...)
	return s.network.rejectMessages(matchCrossing(name), matchSender(both...), matchReceiver(both...))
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

// Nothing tells the sources that the config was chosen, so they would go on serving public reads under the previous one.
func TestSettingsAreNotAcknowledgedBeforeSourcesHaveThem(t *testing.T) {
	runScenario(t, func(s *scenario) {
		require.NoError(s.t, s.setPublicRead(true))
		s.blockDirectoryFeed("a", "b", "c")
		s.network.rejectMessages(matchRequests(wire.MethodExchangeConfig), matchReceiver("a", "b", "c"))
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(s.setPublicRead(false)))
	})
}

func TestRightsEndWithTheirBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		ctx := s.t.Context()
		newAdmin := func(key *adminapi.Key, via string) *adminapi.Client {
			return adminapi.NewClient(s.newKeyTransport(key.AccessKey), []string{via})
		}
		recreateBucket := func(creator *adminapi.Client) {
			created, err := creator.CreateBucket(ctx, adminapi.CreateBucketRequest{Name: mainBucket})
			require.NoError(s.t, err)
			s.partitionID = created.PartitionID
		}
		requireNoRights := func(key *adminapi.Key) {
			for _, name := range s.names {
				for _, method := range []rpc.Method{wire.MethodGet, wire.MethodList, wire.MethodToken} {
					require.Equal(s.t, wire.CodeDenied, s.callWithKey(key.AccessKey, name, method), "method %d on node %s", method, name)
				}
				require.Equal(s.t, wire.CodeDenied, wire.GetCode(newAdmin(key, name).DeleteBucket(ctx, mainBucket)), "node %s", name)
				err := adminapi.Send(ctx, s.newKeyTransport(key.AccessKey), name, stepTimeout, adminapi.Envelope{Operation: adminapi.OperationDeleteBucket},
					adminapi.DeleteBucketRequest{Name: mainBucket}, nil)
				require.Equal(s.t, wire.CodeDenied, wire.GetCode(err), "node %s", name)
			}
			configs, err := newAdmin(key, "e").ListConfigs(ctx, "")
			require.NoError(s.t, err)
			require.Empty(s.t, configs)
		}
		// The record is as disk format 1 stores it.
		stored := &adminapi.Key{AccessKey: "stored"}
		require.NoError(s.t, directory.NewTable[json.RawMessage](s.getMachine("e").getNode().Directory, "key").Update(ctx, stored.AccessKey,
			func(*json.RawMessage) (*json.RawMessage, error) {
				return new(json.RawMessage(`{"ID":"stored","Secret":"secret","Description":"","CreatedAt":1,"Rights":{"` + mainBucket + `":3}}`)), nil
			}))
		first := s.createKey(mainBucket, adminapi.RightAdmin)
		require.Equal(s.t, wire.CodeOK, s.callWithKey(stored.AccessKey, "a", wire.MethodToken))
		require.NoError(s.t, newAdmin(first, "e").DeleteBucket(ctx, mainBucket))

		early := s.createKey(mainBucket, adminapi.RightAdmin)
		recreateBucket(s.newAdminVia("e"))
		require.Equal(s.t, wire.CodeOK, s.callWithKey(early.AccessKey, "e", wire.MethodToken))
		requireNoRights(stored)
		requireNoRights(first)
		keys, err := s.newAdminVia("e").ListKeys(ctx)
		require.NoError(s.t, err)
		for _, key := range keys {
			require.Equal(s.t, key.AccessKey == stored.AccessKey || key.AccessKey == first.AccessKey, slices.Contains(key.EndedRights, mainBucket))
		}

		require.NoError(s.t, newAdmin(early, "e").DeleteBucket(ctx, mainBucket))
		recreateBucket(newAdmin(early, "e"))
		require.Equal(s.t, wire.CodeOK, s.callWithKey(early.AccessKey, "e", wire.MethodToken))
		requireNoRights(first)
	})
}
