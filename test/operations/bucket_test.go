package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestBucketLifeCycleAndPaging(t *testing.T) {
	c := startCluster(t, 6)
	c.createBuckets(25, 2)
	c.requireDistinctZones()
	c.requireCode(wire.CodeAlreadyExists, getError(c.admin.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: "bucket-000"})))
	c.requireCode(wire.CodeInvalid, getError(c.admin.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: "Not_Valid"})))
	c.requireCode(wire.CodeNotEmpty, c.admin.DeleteBucket(c.ctx, "bucket-000"))
	c.requireCode(wire.CodeNoSuchBucket, c.admin.DeleteBucket(c.ctx, "absent"))
	c.requireCode(wire.CodeInvalid, c.admin.DeleteBucket(c.ctx, routing.SystemBucketName))

	page, err := c.admin.ListBucketPage(c.ctx, adminapi.BucketPageRequest{PageRequest: adminapi.PageRequest{StartAfter: "bucket-009", Limit: 10}})
	require.NoError(t, err)
	require.Len(t, page.Items, 10)
	assert.Equal(t, "bucket-010", page.Items[0].Name)
	assert.Equal(t, "bucket-019", page.NextStartAfter)
	configs, err := c.admin.ListConfigs(c.ctx, "bucket-02")
	require.NoError(t, err)
	require.Len(t, configs, 5)
	assert.Equal(t, c.showBucket("bucket-024").PartitionID, configs[4].PartitionID)
	status := c.waitForHealth(adminapi.HealthOK)
	assert.Equal(t, []int64{25, 50, 50_000}, []int64{int64(status.BucketCount), status.ObjectCount, status.ByteCount})

	// Each step goes through another node, whose copy of the directory may not have seen the previous one.
	pool, previousVersion := c.openPool(c.File.AccessKey, c.File.SecretKey), uint64(0)
	addresses := c.File.ListAddresses()
	getClient := func(index int) *adminapi.Client { return adminapi.NewClient(pool, addresses[index%6:][:1]) }
	for index := range 6 {
		created, err := getClient(index).CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: "scratch"})
		require.NoError(t, err)
		require.Greater(t, created.Version, previousVersion)
		shown, err := getClient(index+1).ShowBucket(c.ctx, adminapi.ShowBucketRequest{Name: "scratch"})
		require.NoError(t, err)
		require.Equal(t, created.PartitionID, shown.PartitionID)
		require.NoError(t, getClient(index+2).DeleteBucket(c.ctx, "scratch"))
		previousVersion = created.Version
	}
}

func TestMovesCanBeRepeatedRescheduledAndAborted(t *testing.T) {
	c := startCluster(t, 6)
	c.createBuckets(1, 200, "node-1", "node-2", "node-3")
	const name = "bucket-000"
	move := func(request adminapi.MoveRequest) *adminapi.Change {
		request.Name = name
		config, err := c.admin.MoveBucket(c.ctx, request)
		require.NoError(t, err)
		return config
	}
	at := time.Now().Add(time.Hour)
	scheduled := move(adminapi.MoveRequest{From: "node-1", At: at})
	require.Equal(t, routing.NodeID("node-4"), scheduled.Move.To, "the other node of the zone")
	repeated := move(adminapi.MoveRequest{From: "node-1", At: at})
	require.Equal(t, scheduled.Version+1, repeated.Version, "an unchanged successor fences abandoned commands")
	repeated.Version, repeated.Partitions[0].Version = scheduled.Version, scheduled.Version
	require.Equal(t, scheduled, repeated)
	c.requireCode(wire.CodeConflict, getError(c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: name, From: "node-2"})))
	status := c.waitForStatus(func(status *adminapi.Status) bool {
		return len(status.Buckets) == 1 && status.Buckets[0].MoveShare == 1
	})
	assert.Equal(t, adminapi.HealthMoving, status.Health)

	for range 2 {
		require.NoError(t, getError(c.admin.AbortMove(c.ctx, name)))
	}
	c.requireCode(wire.CodeConflict, getError(c.admin.WaitForMove(c.ctx, scheduled, nil)))

	move(adminapi.MoveRequest{From: "node-1", At: at})
	first := move(adminapi.MoveRequest{From: "node-1"})
	record, err := c.admin.WaitForMove(c.ctx, first, nil)
	require.NoError(t, err)
	assert.GreaterOrEqual(t, record.VerifiedCount, uint64(200))
	assert.Equal(t, record, move(adminapi.MoveRequest{From: "node-1"}).Move)

	require.NoError(t, getError(c.admin.WaitForMove(c.ctx, move(adminapi.MoveRequest{From: "node-2", To: "node-5"}), nil)))
	superseded, err := c.admin.WaitForMove(c.ctx, first, nil)
	require.NoError(t, err)
	assert.Equal(t, record, superseded)

	c.requireCode(wire.CodePreconditionFailed, getError(c.admin.AbortMove(c.ctx, name)))
	c.requireCode(wire.CodePreconditionFailed, getError(c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: name, From: "node-6"})))
	c.requireCode(wire.CodePreconditionFailed, getError(c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: name, From: "node-3", To: "node-4"})))
	c.requireCode(wire.CodeNotFound, getError(c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: name, From: "node-3", To: "node-9"})))

	bucket := c.showBucket(name)
	require.Len(t, bucket.History, int(bucket.Version), bucket.HistoryError)
	require.Len(t, bucket.Moves, 3)
	assert.Equal(t, []adminapi.MoveState{adminapi.MoveAborted, adminapi.MoveCommitted, adminapi.MoveCommitted},
		[]adminapi.MoveState{bucket.Moves[0].State, bucket.Moves[1].State, bucket.Moves[2].State})
	verification, err := c.admin.VerifyBucket(c.ctx, name, nil)
	require.NoError(t, err)
	assert.True(t, verification.IsMatch && verification.Copies[2].ObjectCount == 200, "%+v", verification)
	c.requireContent(1, 200)

	require.NoError(t, c.KillNode("node-5"))
	verification, err = c.admin.VerifyBucket(c.ctx, name, nil)
	require.NoError(t, err)
	assert.False(t, verification.IsMatch, "a copy that cannot be listed does not match")
}
