package watch

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/tools/history"
)

var handoverRoundCount = flag.Int("handover-rounds", 0, "the number of rounds of TestHandoverHistory, each of about 12 s")

// siteHistory records the operations on both clusters as those of one bucket.
type siteHistory struct {
	startedAt time.Time
	lastValue atomic.Uint64

	mutex      sync.Mutex
	operations []history.Operation
	// The start of the origin's last acknowledged write, and the end of the standby's first.
	lastOriginStart, firstStandbyEnd int64
}

// createBody returns an inline body or, for every 40th value, a chunked one.
func createBody(value uint64) []byte {
	repeatCount := 100
	if value%40 == 0 {
		repeatCount = 100_000
	}
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, value), repeatCount)
}

// runOperation performs operation on c, and returns its record.
func (h *siteHistory) runOperation(c *testCluster, operation history.Operation) history.Operation {
	operation.Bucket, operation.Start = bucket, int64(time.Since(h.startedAt))
	var err error
	switch operation.Kind {
	case history.KindPut:
		options := new(client.PutOptions)
		if operation.Value = h.lastValue.Add(1); operation.Condition == history.IfAbsent {
			options.Condition = client.IfAbsent()
		}
		_, err = c.store.Put(c.ctx, bucket, operation.Key, bytes.NewReader(createBody(operation.Value)), options)
	case history.KindDelete:
		err = c.store.Delete(c.ctx, bucket, operation.Key, nil)
	case history.KindGet:
		var body []byte
		if body, err = c.readBody(operation.Key); err == nil {
			operation.Value = binary.BigEndian.Uint64(body)
			operation.IsCorrupt = !bytes.Equal(body, createBody(operation.Value))
		}
	}
	switch operation.End = int64(time.Since(h.startedAt)); {
	case err == nil:
	case errors.Is(err, client.ErrNotFound):
		operation.Outcome = history.OutcomeNotFound
	case errors.Is(err, client.ErrPreconditionFailed):
		operation.Outcome = history.OutcomePreconditionFailed
	case errors.Is(err, client.ErrRefused) || operation.Kind == history.KindGet:
		operation.Outcome = history.OutcomeRefused
	default:
		operation.Outcome = history.OutcomeUnknown
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, operation)
	return operation
}

func (c *testCluster) readBody(key string) ([]byte, error) {
	found, err := c.store.Get(c.ctx, bucket, key, nil)
	if err != nil {
		return nil, err
	}
	defer found.Close()
	return io.ReadAll(found)
}

// runClient uses shared and new keys until ctx ends. A standby may be outdated, so its clients read only once it has accepted a write.
func (h *siteHistory) runClient(ctx context.Context, c *testCluster, clientID uint32, isStandby bool) {
	for index, mayRead := 0, !isStandby; clock.Sleep(ctx, 10*time.Millisecond) == nil; index++ {
		operation := history.Operation{Client: clientID, Kind: history.KindPut, Key: fmt.Sprintf("%c/shared/%d", "az"[index%2], rand.N(50))}
		switch choice := rand.N(10); {
		case choice < 3 && mayRead:
			operation.Kind = history.KindGet
		case choice == 3:
			operation.Kind = history.KindDelete
		case choice == 4:
			operation.Condition = history.IfAbsent
		case choice > 6:
			operation.Key = fmt.Sprintf("%c/%d/%d", "az"[index%2], clientID, index)
		}
		if operation = h.runOperation(c, operation); operation.Kind == history.KindGet || operation.Outcome != history.OutcomeOK {
			continue
		}
		h.mutex.Lock()
		if mayRead = true; !isStandby {
			h.lastOriginStart = max(h.lastOriginStart, operation.Start)
		} else if h.firstStandbyEnd == 0 || operation.End < h.firstStandbyEnd {
			h.firstStandbyEnd = operation.End
		}
		h.mutex.Unlock()
	}
}

// interruptNodes kills or pauses one node at a time until ctx ends, and leaves all of them running.
func (c *testCluster) interruptNodes(ctx context.Context, faultCount *atomic.Int64) (err error) {
	for nodes := c.GetFile().Nodes; err == nil && clock.Sleep(ctx, rand.N(500*time.Millisecond)) == nil; faultCount.Add(1) {
		nodeID, interruptNode, restoreNode := nodes[rand.N(len(nodes))].ID, c.KillNode, c.StartNode
		if rand.N(2) == 0 {
			interruptNode, restoreNode = c.PauseNode, c.ResumeNode
		}
		err = interruptNode(nodeID)
		time.Sleep(rand.N(2 * time.Second))
		err = errors.Join(err, restoreNode(nodeID), c.WaitForReady(c.ctx, nodeID))
	}
	return err
}

// Clients write to both clusters before, during and after a handover, while the nodes of both are killed and paused.
func TestHandoverHistory(t *testing.T) {
	if *handoverRoundCount == 0 {
		t.Skip("set -handover-rounds")
	}
	for round := range *handoverRoundCount {
		t.Run(fmt.Sprint(round), func(t *testing.T) { checkHandoverHistory(t, round%2 == 1) })
	}
}

func checkHandoverHistory(t *testing.T, isVersioned bool) {
	origin, standby := startCluster(t, 6), startEmptyCluster(t, 4)
	if isVersioned {
		require.NoError(t, origin.store.SetVersioning(origin.ctx, bucket, client.VersioningEnabled))
	}
	_, err := origin.admin.SplitBucket(origin.ctx, adminapi.SplitRequest{Name: bucket, Key: "m"}, nil)
	require.NoError(t, err)
	originPath, _ := origin.writeKeyFile(adminapi.RightAdmin)
	_, err = standby.runCLI("bucket", "replicate", bucket, "--from", originPath)
	require.NoError(t, err)

	h := &siteHistory{startedAt: time.Now()}
	var actors sync.WaitGroup
	var faultCount atomic.Int64
	ctx, cancel := context.WithCancel(origin.ctx)
	defer actors.Wait()
	defer cancel()
	for index, c := range []*testCluster{origin, standby} {
		actors.Go(func() { assert.NoError(t, c.interruptNodes(ctx, &faultCount)) })
		for clientID := range 6 {
			actors.Go(func() { h.runClient(ctx, c, uint32(10*index+clientID), c == standby) })
		}
	}
	time.Sleep(3*time.Second + rand.N(3*time.Second))
	var promoted *adminapi.Standby
	standby.waitForCheck(func() (err error) {
		if promoted, err = standby.admin.PromoteBucket(ctx, adminapi.PromoteRequest{Name: bucket}); err == nil && promoted.State != adminapi.StandbyPromoted {
			err = fmt.Errorf("the standby is %+v", promoted)
		}
		return err
	})
	time.Sleep(3 * time.Second)
	cancel()
	actors.Wait()

	keys, outcomeCounts := map[string]bool{}, map[history.Outcome]int{}
	for _, operation := range h.operations {
		keys[operation.Key] = true
		outcomeCounts[operation.Outcome]++
	}
	for key := range keys {
		h.runOperation(standby, history.Operation{Client: 100, Kind: history.KindGet, Key: key, IsReadBack: true})
	}
	t.Logf("%d operations, %d unknown, %d faults, %+v", len(h.operations), outcomeCounts[history.OutcomeUnknown], faultCount.Load(), promoted.Promotion)
	require.NoError(t, history.Check(&history.History{Operations: h.operations}, history.Options{ShouldRequireReadBack: true}).GetError())
	require.Positive(t, h.lastOriginStart)
	require.Less(t, h.lastOriginStart, h.firstStandbyEnd, "both clusters have accepted writes")
	require.Zero(t, promoted.Promotion.GapCount)
}
