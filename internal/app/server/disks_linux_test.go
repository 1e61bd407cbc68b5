package server_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/server"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// startServers starts three servers of one zone, with two disks each, on 127.0.0.2 to 127.0.0.4.
func startServers(t *testing.T, directory string) (*testCluster, []*exec.Cmd) {
	secretPath := filepath.Join(directory, "secret")
	require.NoError(t, server.CreateSecretFile(secretPath))
	reserved, reservation, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	_, port, _ := net.SplitHostPort(reserved)
	addresses := []string{"127.0.0.2:" + port, "127.0.0.3:" + port, "127.0.0.4:" + port}
	var processes []*exec.Cmd
	for index, address := range addresses {
		name := fmt.Sprint("s", index)
		content := fmt.Sprintf("id = %q\naddress = %q\njoin = %q\ndata_dir = \"%s/disk{1...2}\"\nsecret_file = \"secret\"\nmark_dir = \"none\"\ndead_timeout = \"3s\"",
			name, address, strings.Join(addresses, ","), name)
		path := filepath.Join(directory, name)
		log, err := os.Create(path + ".log")
		require.NoError(t, errors.Join(err, os.MkdirAll(path+"/disk1", 0o700), os.Mkdir(path+"/disk2", 0o700), os.WriteFile(path+".toml", []byte(content), 0o600)))
		process := exec.CommandContext(t.Context(), binaryPath, "server", "--config", path+".toml")
		process.Stderr = log
		require.NoError(t, errors.Join(process.Start(), log.Close()))
		t.Cleanup(func() { _ = process.Wait() })
		processes = append(processes, process)
	}
	secret, err := server.ReadSecretFile(secretPath)
	require.NoError(t, err)
	file, _, err := server.InitializeCluster(t.Context(), secret, addresses, false, func(error) {})
	require.NoError(t, err)
	poolOptions, err := file.NewPoolOptions()
	require.NoError(t, err)
	pool := rpc.NewPool(poolOptions)
	t.Cleanup(pool.Close)
	return &testCluster{admin: adminapi.NewClient(pool, addresses), dispatcher: dispatch.New(dispatch.Options{Transport: pool, Seeds: addresses})}, processes
}

func TestDeadDiskIsRepairedOnItsServer(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	cluster, processes := startServers(t, directory)
	waitForNodes := func(expectedCount int) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			status, err := cluster.admin.GetStatus(ctx, adminapi.StatusRequest{})
			require.NoError(t, err)
			require.Len(t, slices.DeleteFunc(status.Nodes, func(node adminapi.Node) bool { return node.State != adminapi.NodeUp }), expectedCount)
		}, waitTimeout, 50*time.Millisecond)
	}
	waitForNodes(6)
	bucket, err := cluster.admin.CreateBucket(t.Context(), adminapi.CreateBucketRequest{Name: bucketName})
	require.NoError(t, err)
	require.NoError(t, cluster.putObject(t.Context(), "key", []byte("before")))
	listSources := func(config *adminapi.Config) (nodeIDs []string) {
		for _, source := range config.Sources {
			nodeIDs = append(nodeIDs, string(source.NodeID))
		}
		return slices.Sorted(slices.Values(nodeIDs))
	}
	before := listSources(bucket)
	require.Regexp(t, `^s0(-disk2)? s1(-disk2)? s2(-disk2)?$`, strings.Join(before, " "))

	disk, otherNodeID := 1, "s2-disk2"
	if before[2] == otherNodeID {
		disk, otherNodeID = 2, "s2"
	}
	readLog := func() string {
		content, err := os.ReadFile(filepath.Join(directory, "s2.log"))
		require.NoError(t, err)
		return string(content)
	}
	pid, err := strconv.Atoi(regexp.MustCompile(fmt.Sprintf(`"disk":%d,"pid":(\d+)`, disk)).FindStringSubmatch(readLog())[1])
	require.NoError(t, err)
	path := filepath.Join(directory, "s2", fmt.Sprint("disk", disk))
	require.NoError(t, errors.Join(os.Rename(path, path+".dead"), syscall.Kill(pid, syscall.SIGKILL)))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		bucket, err := cluster.admin.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: bucketName})
		require.NoError(t, err)
		require.Equal(t, []string{before[0], before[1], otherNodeID}, listSources(&bucket.Config))
		require.Contains(t, readLog(), "stays down until SIGHUP")
	}, 2*waitTimeout, 50*time.Millisecond)
	require.NoDirExists(t, path)
	found, err := cluster.dispatcher.Get(t.Context(), bucketName, "key", dispatch.GetOptions{})
	require.NoError(t, err)
	require.Equal(t, "before", string(found.Body))

	waitForNodes(5)
	require.NoError(t, errors.Join(os.Mkdir(path, 0o700), processes[2].Process.Signal(syscall.SIGHUP)))
	waitForNodes(6)
	require.NoError(t, errors.Join(processes[2].Process.Signal(syscall.SIGTERM), processes[2].Wait()))
	require.Equal(t, 2, strings.Count(readLog(), `"msg":"stopped"`))
}
