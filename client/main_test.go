package client_test

import (
	"context"
	"os"
	"testing"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

// cluster has four real nodes and a bucket called clips. The examples find it through the environment.
var cluster *localcluster.Cluster

func TestMain(m *testing.M) {
	os.Exit(localcluster.RunTestsOnCluster(m, localcluster.Options{NodeCount: 4}, prepareCluster))
}

func prepareCluster(started *localcluster.Cluster, _ string) error {
	cluster = started
	if err := os.Setenv(clusterfile.PathVariable, cluster.FilePath); err != nil {
		return err
	}
	store, err := client.Open("")
	if err != nil {
		return err
	}
	defer store.Close()
	return store.CreateBucket(context.Background(), "clips")
}
