package operations

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	weeklyBucketCount = 150
	weeklyObjectCount = 20
	loadKeyCount      = 4 // Per bucket.
	loadClientCount   = 8
	loadInterval      = 10 * time.Millisecond
)

// TestWeeklyMove follows docs/guide/operations.md with the CLI: under load, 12 nodes gain three, rebalance, and drain and
// destroy three others, one of which dies during its drain.
func TestWeeklyMove(t *testing.T) {
	c := startCluster(t, 12, equalCapacityFlag)
	c.createBuckets(weeklyBucketCount, weeklyObjectCount)
	load := startLoad(c)

	for range 3 {
		require.NoError(t, getError(c.AddNode(c.ctx)))
	}
	var plan adminapi.RebalancePlan
	require.NoError(t, json.Unmarshal(c.runCommand("cluster", "rebalance", "--json"), &plan))
	assert.LessOrEqual(t, plan.After.Bytes, 0.1)
	status := c.waitForHealth(adminapi.HealthOK)
	for _, node := range status.Nodes {
		assert.InEpsilon(t, 3*status.ByteCount/15, node.ByteCount, 0.1, "%+v after %+v", node, plan)
	}

	c.runCommand("node", "drain", "node-1", "--no-wait")
	c.runCommand("node", "drain", "node-2")
	c.runCommand("cluster", "limits", "--moves-per-node", "1")
	c.runCommand("node", "drain", "node-3", "--no-wait")
	status = c.waitForStatus(func(current *adminapi.Status) bool {
		return findNode(current, "node-3").SourceCount < findNode(status, "node-3").SourceCount-3
	})
	require.NoError(t, c.WipeNode("node-3"))
	require.Positive(t, findNode(status, "node-3").SourceCount, "the drain ended before the node died")
	c.runCommand("cluster", "limits", "--moves-per-node", "16")
	for _, nodeID := range []string{"node-1", "node-2", "node-3"} {
		c.runCommand("node", "drain", nodeID)
		c.runCommand("node", "remove", nodeID)
		require.NoError(t, c.WipeNode(nodeID))
	}
	assert.Len(t, c.waitForHealth(adminapi.HealthOK).Nodes, 12)

	load.stopAndCheck()
	c.requireDistinctZones()
	c.requireContent(weeklyBucketCount, weeklyObjectCount)
	c.forEachIndex(weeklyBucketCount, func(index int) error {
		verification, err := c.admin.VerifyBucket(c.ctx, formatBucketName(index), nil)
		assert.True(t, err == nil && verification.IsMatch, "%+v", verification)
		return err
	})
}

// runCommand runs the CLI, which must succeed, and returns its standard output.
func (c *testCluster) runCommand(arguments ...string) []byte {
	c.Helper()
	start := time.Now()
	command := exec.CommandContext(c.ctx, binaryPath, append(arguments, "--cluster", c.FilePath)...)
	command.Stderr = c.Output()
	output, err := command.Output()
	require.NoError(c, err, "reelstore %v", arguments)
	c.Logf("reelstore %v took %s", arguments, time.Since(start).Round(time.Millisecond))
	return output
}

// load is a set of clients that overwrite and read shared keys, and record every answer.
type load struct {
	cluster *testCluster
	stop    context.CancelFunc
	group   sync.WaitGroup

	mutex      sync.Mutex
	operations []history.Operation
}

func startLoad(c *testCluster) *load {
	ctx, stop := context.WithCancel(c.ctx)
	l := &load{cluster: c, stop: stop}
	for client := range uint32(loadClientCount) {
		// Each client has its own config cache and the default timeout of 3 s.
		dispatcher := dispatch.New(dispatch.Options{Transport: c.openPool(c.File.AccessKey, c.File.SecretKey), Seeds: c.File.ListAddresses(), Clock: time.Now})
		l.group.Go(func() {
			for clock.Sleep(ctx, loadInterval) == nil {
				operation := newOperation(rand.N(weeklyBucketCount * loadKeyCount))
				if operation.Client = client; rand.N(4) == 0 {
					operation.Kind, operation.Value = history.KindPut, rand.Uint64()|1
				}
				l.runOperation(dispatcher, operation)
			}
		})
	}
	c.Cleanup(func() { stop(); l.group.Wait() })
	return l
}

func newOperation(keyIndex int) history.Operation {
	return history.Operation{Bucket: formatBucketName(keyIndex / loadKeyCount), Key: fmt.Sprint("load-", keyIndex%loadKeyCount)}
}

func (l *load) runOperation(dispatcher *dispatch.Dispatcher, operation history.Operation) {
	var err error
	if operation.Start = time.Now().UnixNano(); operation.Kind == history.KindPut {
		err = putObject(l.cluster.ctx, dispatcher, operation.Bucket, operation.Key, binary.BigEndian.AppendUint64(nil, operation.Value))
	} else {
		var stored *dispatch.Object
		if stored, err = dispatcher.Get(l.cluster.ctx, operation.Bucket, operation.Key, dispatch.GetOptions{}); err == nil {
			operation.Value = binary.BigEndian.Uint64(stored.Body)
		}
	}
	if operation.End = time.Now().UnixNano(); wire.GetCode(err) == wire.CodeNotFound {
		operation.Outcome = history.OutcomeNotFound
	} else if !assert.NoError(l.cluster, err, "%+v", operation) {
		operation.Outcome = history.OutcomeUnknown
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.operations = append(l.operations, operation)
}

// stopAndCheck ends the load, reads every key back, and checks the history.
func (l *load) stopAndCheck() {
	l.stop()
	l.group.Wait()
	for keyIndex := range weeklyBucketCount * loadKeyCount {
		operation := newOperation(keyIndex)
		operation.Client, operation.IsReadBack = loadClientCount, true
		l.runOperation(l.cluster.dispatcher, operation)
	}
	result := history.Check(&history.History{Operations: l.operations}, history.Options{ShouldRequireReadBack: true})
	l.cluster.Logf("%d operations\n%s", len(l.operations), result)
	require.NoError(l.cluster, result.GetError())
}
