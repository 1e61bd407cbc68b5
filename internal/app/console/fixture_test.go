package console_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/console"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	sessionHeader  = "X-Reelstore-Session"
	adminAccessKey = "ADMINKEY"
	adminSecretKey = "admin-secret"
	// markupText is a user's text that would create an element if it were parsed as HTML.
	markupText = `<img id="injected" src=x>`
)

// fakeCluster has 1,000 nodes and one bucket, and records the requests that change it.
type fakeCluster struct {
	console.Admin                  // A real cluster tests the other methods.
	isKeyRevoked, hasFinishedDrain atomic.Bool

	mutex    sync.Mutex
	requests []any
	splitKey string
	move     *adminapi.MoveRequest
	drains   []adminapi.DrainProgress
}

// startConsole returns a cluster and the URL of its console.
func startConsole(t *testing.T) (*fakeCluster, string) {
	cluster := new(fakeCluster)
	server := httptest.NewServer(console.New(console.Options{Admin: cluster, Logger: slog.New(slog.DiscardHandler),
		LookupAdminSecret: func(accessKey string) (string, bool, error) {
			if accessKey != adminAccessKey || cluster.isKeyRevoked.Load() {
				return "", false, nil
			}
			return adminSecretKey, true, nil
		}}))
	t.Cleanup(server.Close)
	return cluster, server.URL
}

func (c *fakeCluster) listRequests() []any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requests
}

func (c *fakeCluster) GetStatus(context.Context, adminapi.StatusRequest) (*adminapi.Status, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := &adminapi.Status{Health: adminapi.HealthDegraded, ObservedAt: time.Now(), ObservedBy: "node-1", IsDirectoryAvailable: true,
		BucketCount: 20_000, DegradedCount: 1, Drains: c.drains,
		Standbys: []adminapi.Standby{{Name: "copy", State: adminapi.StandbyFollowing, LagSeconds: 12.34, Origin: markupText}},
		Buckets:  []adminapi.BucketSummary{{Name: "clips", Condition: adminapi.Condition{Health: adminapi.HealthDegraded, Reason: markupText}}}}
	for index := range 1000 {
		node := adminapi.Node{State: adminapi.NodeUp, SourceCount: 60, DiskTotalBytes: 1 << 30, DiskFreeBytes: 1 << 29,
			Traffic: adminapi.Traffic{ReadsPerSecond: 250, WritesPerSecond: 15, P50Micros: 800, P99Micros: 9000}}
		node.ID, node.Zone = routing.NodeID(fmt.Sprintf("node-%d", index+1)), fmt.Sprintf("zone-%d", index%3)
		switch node.ID {
		case "node-7":
			node.Traffic.P99Micros++
		case "node-8":
			node.DiskFreeBytes = 0
		case "node-9":
			node.IsDraining, node.SourceCount = true, 0
		}
		if index%250 == 100 {
			node.State = adminapi.NodeDown
		}
		status.Nodes = append(status.Nodes, node)
	}
	if c.hasFinishedDrain.Load() {
		status.Drains = []adminapi.DrainProgress{{NodeID: "node-9", IsDraining: true, IsDone: true}}
	}
	return status, nil
}

func (c *fakeCluster) ListBucketPage(context.Context, adminapi.BucketPageRequest) (*adminapi.Page[adminapi.BucketSummary], error) {
	return &adminapi.Page[adminapi.BucketSummary]{Items: []adminapi.BucketSummary{{Name: "clips", NodeIDs: []routing.NodeID{"node-1"}}}}, nil
}

func (c *fakeCluster) ShowBucket(_ context.Context, request adminapi.ShowBucketRequest) (*adminapi.Bucket, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Name != "clips" {
		return nil, wire.NewError(wire.CodeNoSuchBucket, "%s", request.Name)
	}
	bucket := new(adminapi.Bucket)
	bucket.Config = adminapi.Config{Name: "clips", Version: 1, Status: "open", CreatedAt: time.Now().Add(-time.Hour)}
	bucket.Health = adminapi.HealthOK
	for _, nodeID := range []routing.NodeID{"node-1", "node-2", "node-3"} {
		source := adminapi.Source{NodeID: nodeID, State: "active", WriteFrom: bucket.CreatedAt, Copy: &adminapi.Copy{WaitReason: markupText}}
		if c.move != nil && c.move.From == nodeID {
			source.WriteUntil = &c.move.At
		}
		bucket.Sources = append(bucket.Sources, source)
	}
	if c.move != nil {
		bucket.Move = &adminapi.Move{From: c.move.From, To: c.move.To, Transfer: adminapi.Transfer{State: adminapi.MoveRunning}}
		bucket.Sources = append(bucket.Sources, adminapi.Source{NodeID: c.move.To, State: "pending", WriteFrom: c.move.At})
	}
	bucket.Partitions = []adminapi.Partition{bucket.Partition}
	if c.splitKey != "" {
		child := bucket.Partition
		child.PartitionID, child.Start, bucket.Partitions[0].End = 2, c.splitKey, c.splitKey
		child.Split = &adminapi.Split{Point: "z", Sources: child.Sources, Transfer: adminapi.Transfer{State: adminapi.MoveRunning}}
		if bucket.Partitions = append(bucket.Partitions, child); request.StartAt >= c.splitKey {
			bucket.Partitions = bucket.Partitions[1:]
		}
		bucket.Partition = bucket.Partitions[0]
	}
	return bucket, nil
}

func (c *fakeCluster) StartSplit(_ context.Context, request adminapi.SplitRequest) (*adminapi.SplitProgress, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests, c.splitKey = append(c.requests, request), request.Key
	return new(adminapi.SplitProgress), nil
}

func (c *fakeCluster) MoveBucket(_ context.Context, request adminapi.MoveRequest) (*adminapi.Change, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests, c.move = append(c.requests, request), &request
	return new(adminapi.Change), nil
}

func (c *fakeCluster) AbortMove(_ context.Context, name string) (*adminapi.Change, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests, c.move = append(c.requests, adminapi.BucketRequest{Name: name}), nil
	return new(adminapi.Change), nil
}

func (c *fakeCluster) DrainNode(_ context.Context, request adminapi.DrainRequest) (*adminapi.DrainProgress, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests, c.drains = append(c.requests, request), nil
	if !request.ShouldCancel {
		c.drains = []adminapi.DrainProgress{{NodeID: request.NodeID, IsDraining: true}}
	}
	return new(adminapi.DrainProgress), nil
}
