package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/clusterfile"
	"github.com/reelhouse/reelstore/internal/localcluster"
)

// cluster has four real nodes and a bucket called clips. The examples find it through the environment.
var cluster *localcluster.Cluster

func TestMain(m *testing.M) {
	if err := runWithCluster(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runWithCluster(m *testing.M) (err error) {
	directory, err := os.MkdirTemp("", "reelstore-client-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binary, err := localcluster.BuildBinary(directory)
	if err != nil {
		return err
	}
	cluster, err = localcluster.Start(context.Background(), localcluster.Options{Binary: binary, Directory: filepath.Join(directory, "cluster"), NodeCount: 4})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Destroy()) }()
	if err := os.Setenv(clusterfile.PathVariable, cluster.FilePath); err != nil {
		return err
	}
	store, err := client.Open("")
	if err != nil {
		return err
	}
	defer store.Close()
	if err := store.CreateBucket(context.Background(), "clips"); err != nil {
		return err
	}
	m.Run()
	return nil
}
