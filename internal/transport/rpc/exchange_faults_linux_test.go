package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

// testMesh is a set of nodes that call each other. The header of each call is its unique number.
type testMesh struct {
	t                       *testing.T
	nodes                   []*testNode
	lastNumber, answerCount atomic.Uint64
	executed, unsent        sync.Map // By call number.
}

func startMesh(t *testing.T, nodeCount int, writeInterval time.Duration) *testMesh {
	m, secret := &testMesh{t: t}, auth.GenerateSecret()
	for index := range nodeCount {
		node := startNode(t, NewExchange(), ServerOptions{Secret: secret, Handler: handlerFunc(func(call *Call) { m.serveCall(index, call) })}, PoolOptions{})
		node.options.EventLoop.FixWriteInterval(writeInterval)
		m.nodes = append(m.nodes, node)
	}
	return m
}

func (m *testMesh) serveCall(nodeIndex int, call *Call) {
	if len(call.Header) > 0 {
		assert.EqualValues(m.t, nodeIndex, call.Recipient.NodeHash, "a call has reached another node than its recipient")
		_, isRepeated := m.executed.LoadOrStore(binary.BigEndian.Uint64(call.Header), nil)
		assert.False(m.t, isRepeated, "a call has run twice")
	}
	time.AfterFunc(rand.N(2*time.Millisecond), func() { echoCall(call) })
}

func (m *testMesh) sendRandomCall(from *testNode) {
	number, nodeIndex := m.lastNumber.Add(1), rand.N(len(m.nodes))
	header := binary.BigEndian.AppendUint64(nil, number)
	request := Request{Header: header, Body: bytes.Repeat(header, []int{0, 1, 100, 9000}[rand.N(4)]), IsDeferrable: rand.N(3) == 0,
		Recipient: Recipient{NodeHash: uint32(nodeIndex)}}
	if rand.N(5) == 0 {
		request.Timeout = 1 + rand.N(5*time.Millisecond)
	}
	switch response, err := sendCall(from.pool, m.nodes[nodeIndex].address, request); {
	case err == nil:
		m.answerCount.Add(1)
		assert.True(m.t, bytes.Equal(header, response.Header) && bytes.Equal(request.Body, response.Body), "call %d has another call's response", number)
	case errors.Is(err, ErrNotSent):
		m.unsent.Store(number, nil)
		time.Sleep(time.Millisecond) // The pool may refuse calls during its backoff.
	case request.Timeout == 0:
		assert.NotErrorIs(m.t, err, ErrTimeout, "call %d", number)
	}
}

func (n *testNode) hasReleasedResources() bool {
	n.pool.mutex.RLock()
	defer n.pool.mutex.RUnlock()
	return n.queuedBytes.Load()|n.pool.queuedBytes.Load() == 0 && len(n.pool.retired)+len(n.pool.replaceable) == 0 &&
		int(n.pool.establishedCount.Load()) == len(n.pool.connections)
}

func TestResponsesMatchTheirCallsWhileConnectionsCloseAndMerge(t *testing.T) {
	t.Parallel()
	const nodeCount, callersPerNode, closeCount, answersPerClose = 3, 6, 12, 40
	for _, writeInterval := range []time.Duration{0, 3 * time.Millisecond} {
		t.Run(fmt.Sprint("interval=", writeInterval), func(t *testing.T) {
			t.Parallel()
			m := startMesh(t, nodeCount, writeInterval)
			var isStopped atomic.Bool
			var callers sync.WaitGroup
			stopCallers := func() {
				isStopped.Store(true)
				callers.Wait()
			}
			defer stopCallers()
			for index := range nodeCount * callersPerNode {
				callers.Go(func() {
					for !isStopped.Load() {
						m.sendRandomCall(m.nodes[index%nodeCount])
					}
				})
			}
			for range closeCount {
				expectedCount := m.answerCount.Load() + rand.Uint64N(2*answersPerClose)
				waitUntil(t, "further calls are answered", func() bool { return m.answerCount.Load() >= expectedCount })
				m.nodes[rand.N(nodeCount)].pool.DropConnections()
			}
			stopCallers()
			for index, first := range m.nodes {
				for _, second := range m.nodes[:index] {
					waitUntil(t, "the connections merge", func() bool {
						return sendPing(first.pool, second.address) == nil && sendPing(second.pool, first.address) == nil &&
							first.isTwoWay(second.address) && second.isTwoWay(first.address)
					})
				}
			}
			for _, node := range m.nodes {
				waitUntil(t, "no replaced connection and no queued byte is left", node.hasReleasedResources)
			}
			for number := range m.unsent.Range {
				_, isExecuted := m.executed.Load(number)
				require.False(t, isExecuted, "call %d has run although it has failed with ErrNotSent", number)
			}
		})
	}
}

// A ping over an older connection is a proof (R18), so a node without a proof must obtain no new connection in either role.
func TestNodeWithoutProofKeepsOnlyItsOlderTwoWayConnection(t *testing.T) {
	t.Parallel()
	for unprovenIndex, role := range []string{"dialer", "adopter"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			var isUnproven atomic.Bool
			var nodes []*testNode
			secret := auth.GenerateSecret()
			dialer, adopter := newExchangePair()
			for index, exchange := range []*Exchange{dialer, adopter} {
				nodes = append(nodes, startNode(t, exchange, ServerOptions{Secret: secret, ProveContinuity: func(context.Context) error {
					if index == unprovenIndex && isUnproven.Load() {
						return errors.New("no heartbeat partner has answered")
					}
					return nil
				}}, PoolOptions{}))
			}
			sendPings := func() [2]error {
				return [2]error{sendPing(nodes[0].pool, nodes[1].address), sendPing(nodes[1].pool, nodes[0].address)}
			}
			mergeConnections(t, nodes[0], nodes[1])
			isUnproven.Store(true)
			require.Zero(t, sendPings())

			nodes[unprovenIndex].pool.DropConnections()
			failedCount := nodes[unprovenIndex].failedCount.Load()
			waitUntil(t, "the server has refused three connections", func() bool {
				errs := sendPings()
				assert.NotContains(t, errs, nil)
				return nodes[unprovenIndex].failedCount.Load() >= failedCount+3
			})
			isUnproven.Store(false)
			mergeConnections(t, nodes[0], nodes[1])
		})
	}
}
