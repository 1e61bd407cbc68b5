package localcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
)

var binaryPath string

func TestMain(m *testing.M) { os.Exit(RunTests(m, &binaryPath)) }

func startCluster(t *testing.T, options Options) *Cluster {
	options.Binary = binaryPath
	cluster, err := Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	return cluster
}

func TestReopenKeepsAddressesAndCredentials(t *testing.T) {
	directory := t.TempDir()
	first := startCluster(t, Options{Directory: directory, NodeCount: 3})
	added, err := first.AddNode(t.Context())
	require.NoError(t, err)
	require.Equal(t, "node-4 zone-a", fmt.Sprint(added.ID, " ", added.Zone))

	_, err = Start(t.Context(), Options{Binary: binaryPath, Directory: directory})
	require.ErrorContains(t, err, "already running")
	require.FileExists(t, first.FilePath)
	require.NoError(t, first.Close())
	_, err = Start(t.Context(), Options{Binary: binaryPath, Directory: directory, NodeCount: 3})
	require.ErrorContains(t, err, "has 4 nodes")

	second := startCluster(t, Options{Directory: directory})
	saved, err := clusterfile.Load(second.FilePath)
	require.NoError(t, err)
	require.Equal(t, first.File.ListAddresses(), saved.ListAddresses())
	require.Equal(t, first.File.SecretKey, saved.SecretKey)
}

func TestFaultsActOnProcessMarkAndData(t *testing.T) {
	cluster := startCluster(t, Options{NodeCount: 3})
	node, markPath := cluster.File.Nodes[0], cluster.GetMarkPath("node-1")
	if markPath == "" {
		t.Skip("this system has no tmpfs for marks")
	}
	require.ErrorContains(t, cluster.StartNode(node.ID), "already running")
	require.ErrorContains(t, cluster.WipeNode(".."), "no node")

	require.NoError(t, cluster.KillNode(node.ID))
	require.False(t, cluster.IsNodeRunning(node.ID))
	require.FileExists(t, markPath)
	require.NoError(t, cluster.RebootNode(node.ID))
	require.NoFileExists(t, markPath)
	require.NoError(t, cluster.WipeNode(node.ID))
	require.NoDirExists(t, node.DataDirectory)

	require.NoError(t, cluster.StartNode(node.ID))
	require.NoError(t, cluster.WaitForReady(t.Context(), node.ID))
	require.NotEqual(t, node.PID, cluster.GetFile().Nodes[0].PID)
	require.NoError(t, cluster.PauseNode(node.ID))
	require.NoError(t, cluster.Close(), "a paused node stops cleanly")
	require.NoDirExists(t, cluster.Directory)
	require.NoDirExists(t, filepath.Dir(markPath))
}

func TestStartReportsWhyANodeExited(t *testing.T) {
	_, err := Start(t.Context(), Options{Binary: binaryPath, NodeCount: 3, ServerArguments: []string{"--cache-size=1"}})
	require.ErrorContains(t, err, "--cache-size: 1 B is below the minimum")
}

func TestMarksOfDeletedClustersAreRemoved(t *testing.T) {
	deleted, kept := t.TempDir(), t.TempDir()
	deletedMarks, err := prepareMarkDirectory(deleted)
	require.NoError(t, err)
	if deletedMarks == "" {
		t.Skip("this system has no tmpfs for marks")
	}
	require.NoError(t, os.Remove(deleted))
	keptMarks, err := prepareMarkDirectory(kept)
	require.NoError(t, err)
	require.NoDirExists(t, deletedMarks)
	require.DirExists(t, keptMarks)
	require.NoError(t, os.RemoveAll(keptMarks))
}
