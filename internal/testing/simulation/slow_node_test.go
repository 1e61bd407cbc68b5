package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// phoneTransport is connected only to the nodes that it has used.
type phoneTransport struct {
	rpc.Transport
	connected       sync.Map
	lastReadAddress string // Of the first attempt. A hedge may go to any connected node.
}

func (p *phoneTransport) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	if p.connected.Store(address, true); request.Method == wire.MethodGet && !request.IsRetry {
		p.lastReadAddress = address
	}
	p.Transport.Send(address, request, done)
}

func (p *phoneTransport) IsConnected(address string) bool {
	_, isConnected := p.connected.Load(address)
	return isConnected
}

func (s *scenario) slowDisks(names ...string) {
	for _, name := range names {
		s.getMachine(name).diskFaults.extraLatency.Store(int64(100 * time.Millisecond))
	}
}

// delayReplies delays every message of the node called name by up to 60 ms, until stop is called.
func (s *scenario) delayReplies(name string) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for isStopped := false; !isStopped; {
			held := s.network.holdMessages(matchSender(name), func(m *message) bool { return m.to != "phone" })
			select {
			case <-time.After(60 * time.Millisecond):
			case <-stopped:
				isStopped = true
			}
			held.releaseMessages()
			time.Sleep(baseLatency)
		}
	}()
	return func() { close(stopped) }
}

func TestPhoneLeavesItsOnlyNodeExactlyIfPeersFindThatNodeSlow(t *testing.T) {
	for name, testCase := range map[string]struct {
		slowDisks                                  []string
		isLinkSlow, isForwarder, isExpectedToLeave bool
	}{
		"healthy":            {},
		"slow disk":          {slowDisks: []string{"a"}, isExpectedToLeave: true},
		"slow link":          {isLinkSlow: true, isExpectedToLeave: true},
		"slow forwarder":     {isLinkSlow: true, isForwarder: true, isExpectedToLeave: true},
		"all disks are slow": {slowDisks: []string{"a", "b", "c"}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				t, bucket := s.t, mainBucket
				if testCase.isForwarder {
					bucket = "forwarded"
					_, err := s.createBucket("e", bucket, []string{"b", "c", "d"})
					require.NoError(t, err)
					s.waitForCheck(s.checkSettled)
				}
				transport := &phoneTransport{Transport: &endpoint{network: s.network, name: "phone", principal: rpc.Principal{IsPeer: true}}}
				phone := dispatch.New(dispatch.Options{Transport: transport, Seeds: []string{"a"}, ConnectionLimit: 4})
				readAbsentKey := func() {
					_, err := phone.Get(t.Context(), bucket, "absent", dispatch.GetOptions{})
					require.Equal(t, wire.CodeNotFound, wire.GetCode(err))
				}
				readAbsentKey()
				s.slowDisks(testCase.slowDisks...)
				stopDelay := func() {}
				if testCase.isLinkSlow {
					stopDelay = s.delayReplies("a")
				}
				writers := []*client{s.newClientVia(time.Second, "b"), s.newClientVia(time.Second, "c")}
				for index := range 60 {
					require.NoError(t, writers[index%2].writeObject(s.newPut(fmt.Sprint("key", index))))
					time.Sleep(50 * time.Millisecond)
				}
				readAbsentKey()
				readAbsentKey()
				stopDelay()
				require.Equal(t, testCase.isExpectedToLeave, transport.lastReadAddress != "a")
				s.healCluster()
			})
		})
	}
}
