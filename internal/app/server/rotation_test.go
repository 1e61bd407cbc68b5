package server_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/server"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func checkRoundTrip(t *testing.T, store *client.Client, key string, body []byte) error {
	if _, err := store.Put(t.Context(), bucketName, key, bytes.NewReader(body), nil); err != nil {
		return err
	}
	found, err := store.Get(t.Context(), bucketName, key, nil)
	if err != nil {
		return err
	}
	defer found.Close()
	content, err := io.ReadAll(found)
	if err == nil && !bytes.Equal(content, body) {
		err = fmt.Errorf("%s does not hold the last write", key)
	}
	return err
}

// In step 2 of a rotation, a node gets tokens that another has issued with the other secret.
func TestTokenOfEitherSecretIsAccepted(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	oldLine, newLine := cluster.Secret.Format()+"\n", auth.GenerateSecret().Format()+"\n"
	entry := dispatch.DescribeInlineBody(nil)
	entry.Key = "key"
	token, err := cluster.dispatcher.CreateToken(t.Context(), bucketName, &entry, dispatch.WriteOptions{})
	require.NoError(t, err)
	path := filepath.Join(cluster.Directory, "cluster.secret")
	require.NoError(t, os.WriteFile(path, []byte(newLine+oldLine), 0o600))
	for _, step := range []func(string) error{cluster.StopNode, cluster.StartNode, func(nodeID string) error { return cluster.WaitForReady(t.Context(), nodeID) }} {
		for _, node := range cluster.File.Nodes {
			require.NoError(t, step(node.ID))
		}
	}
	secrets, err := server.ReadSecretFile(path)
	require.NoError(t, err)
	credentials, err := rpc.NewClientCredentials(secrets.GetCACertificates(), cluster.File.AccessKey, cluster.File.SecretKey)
	require.NoError(t, err)
	pool := rpc.NewPool(rpc.PoolOptions{Credentials: credentials})
	defer pool.Close()
	_, err = dispatch.New(dispatch.Options{Transport: pool, Seeds: cluster.File.ListAddresses()}).WriteWithToken(t.Context(), bucketName, token, &entry, nil)
	require.NoError(t, err)
}

func TestSecretRotationFailsNoRequest(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	ctx, secretPath, filePath := t.Context(), filepath.Join(cluster.Directory, "cluster.secret"), filepath.Join(t.TempDir(), "cluster.json")
	oldLine, newLine := cluster.Secret.Format()+"\n", auth.GenerateSecret().Format()+"\n"
	require.NoError(t, cluster.File.Save(filePath))
	writeSecrets := func(content string) {
		require.NoError(t, os.WriteFile(secretPath, []byte(content), 0o600))
	}
	refreshFile := func() *client.Client {
		output, err := exec.CommandContext(ctx, binaryPath, "cluster", "refresh", "--cluster", filePath, "--secret-file", secretPath).CombinedOutput()
		require.NoError(t, err, "%s", output)
		store, err := client.Open(filePath)
		require.NoError(t, err)
		t.Cleanup(func() { store.Close() })
		return store
	}
	writeSecrets(oldLine + newLine)
	store := refreshFile()

	var completedCount atomic.Int64
	var isDone atomic.Bool
	var clients errgroup.Group
	for _, size := range []int{8, 9, 10, 300 << 10} {
		clients.Go(func() error {
			for iteration := 0; !isDone.Load(); iteration++ {
				if err := checkRoundTrip(t, store, fmt.Sprint("key-", size), bytes.Repeat([]byte{byte(iteration)}, size)); err != nil {
					return err
				}
				completedCount.Add(1)
			}
			return nil
		})
	}
	for _, content := range []string{oldLine + newLine, newLine + oldLine, newLine} {
		writeSecrets(content)
		for _, node := range cluster.File.Nodes {
			require.NoError(t, cluster.StopNode(node.ID))
			require.NoError(t, cluster.StartNode(node.ID))
			require.NoError(t, cluster.WaitForReady(ctx, node.ID))
			targetCount := completedCount.Load() + 50
			assert.Eventually(t, func() bool { return completedCount.Load() > targetCount }, waitTimeout, time.Millisecond)
		}
	}
	isDone.Store(true)
	require.NoError(t, clients.Wait())

	require.NoError(t, checkRoundTrip(t, refreshFile(), "last", []byte("x")))
	newSecret, err := auth.ParseSecret(newLine)
	require.NoError(t, err)
	retired := rpc.NewPool(rpc.PoolOptions{Credentials: rpc.NewOperatorCredentials(cluster.Secret, newSecret)})
	defer retired.Close()
	err = adminapi.Send(ctx, retired, cluster.File.Nodes[0].Address, waitTimeout, adminapi.Envelope{Operation: adminapi.OperationPing}, struct{}{}, nil)
	require.ErrorIs(t, err, rpc.ErrUnauthenticated)
}
