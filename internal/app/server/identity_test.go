package server_test

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

func TestNodeIDMovesToNewAddressOnlyAfterItsServerHasStopped(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	original, dataDirectory := cluster.File.Nodes[0], t.TempDir()
	newAddress, reservation, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	defer reservation.Close()
	command := slices.Clone(original.Command)
	command[slices.Index(command, "--data-dir")+1] = dataDirectory
	createSecondServer := func(ctx context.Context) *exec.Cmd {
		return exec.CommandContext(ctx, command[0], slices.Concat(command[1:],
			[]string{"--address", newAddress, "--mark-dir=none", "--s3-listen=", "--admin-listen="})...)
	}

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	output, err := createSecondServer(ctx).CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), "the server at "+original.Address+" already has the node ID "+original.ID)
	bucket, err := cluster.admin.ShowBucket(t.Context(), adminapi.ShowBucketRequest{Name: bucketName})
	require.NoError(t, err)
	require.EqualValues(t, 1, bucket.Version)
	nodes, err := cluster.admin.ListNodes(t.Context())
	require.NoError(t, err)
	require.Equal(t, original.Address, nodes[0].Address)

	require.NoError(t, cluster.StopNode(original.ID))
	replacement := createSecondServer(t.Context())
	require.NoError(t, replacement.Start())
	t.Cleanup(func() { _ = replacement.Wait() })
	require.NoError(t, clock.WaitUntil(t.Context(), waitTimeout, time.Second, func(ctx context.Context) error {
		status, err := cluster.admin.GetStatus(ctx, adminapi.StatusRequest{})
		if err == nil && (status.Health != adminapi.HealthOK || status.Nodes[0].Address != newAddress) {
			return fmt.Errorf("health is %s, and %s is at %s", status.Health, original.ID, status.Nodes[0].Address)
		}
		return err
	}))
}

// The placer reads the zones of a bucket's copies from its config.
func TestChangedZoneReachesTheConfigs(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	node := cluster.File.Nodes[0]
	require.NoError(t, cluster.StopNode(node.ID))
	process := exec.CommandContext(t.Context(), node.Command[0], append(node.Command[1:], "--zone=renamed")...)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	require.NoError(t, clock.WaitUntil(t.Context(), waitTimeout, time.Second, func(ctx context.Context) error {
		bucket, err := cluster.admin.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: bucketName})
		if err == nil && !slices.ContainsFunc(bucket.Sources, func(source adminapi.Source) bool { return source.Zone == "renamed" }) {
			return fmt.Errorf("config version %d lacks the new zone", bucket.Version)
		}
		return err
	}))
}
