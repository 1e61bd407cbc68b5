package server

import (
	"context"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const initializeRetryInterval = 500 * time.Millisecond

// InitializeCluster creates the cluster from the servers at addresses, and returns its cluster file with the first admin
// key, or without a key if that has been revoked. It retries until ctx ends while a server is unreachable, and passes each
// such failure to onWait.
func InitializeCluster(ctx context.Context, secrets auth.Secrets, addresses []string, isPlaintext bool,
	onWait func(reason error)) (file *clusterfile.File, isCreated bool, err error) {
	pool := rpc.NewPool(rpc.PoolOptions{Credentials: rpc.NewOperatorCredentials(secrets...), IsPlaintext: isPlaintext})
	defer pool.Close()
	admin := adminapi.NewClient(pool, addresses)
	reply, err := admin.InitializeCluster(ctx, addresses)
	for wire.GetCode(err) == wire.CodeUnavailable || wire.GetCode(err) == wire.CodeOutcomeUnknown {
		onWait(err)
		if clock.Sleep(ctx, initializeRetryInterval) != nil {
			break
		}
		reply, err = admin.InitializeCluster(ctx, addresses)
	}
	if wire.GetCode(err) == wire.CodeDenied {
		err = fmt.Errorf("%w; do the nodes have the same secret file?", err)
	}
	if err != nil {
		return nil, false, fmt.Errorf("initialize the cluster: %w", err)
	}
	file = &clusterfile.File{AccessKey: reply.AccessKey, SecretKey: reply.SecretKey, CACertificate: secrets.GetCACertificates(), IsPlaintext: isPlaintext}
	SetNodes(file, reply.Nodes)
	return file, reply.IsCreated, nil
}

// SetNodes makes file list exactly nodes, and reports whether that has changed it. It keeps the other fields of a listed node.
func SetNodes(file *clusterfile.File, nodes []adminapi.NodeIdentity) (isChanged bool) {
	previous, byID := file.Nodes, map[string]clusterfile.Node{}
	for _, entry := range previous {
		byID[entry.ID] = entry
	}
	file.Nodes, isChanged = nil, len(previous) != len(nodes)
	for _, node := range nodes {
		entry := byID[string(node.ID)]
		isChanged = isChanged || entry.Address != node.Address || entry.Zone != node.Zone || entry.S3Endpoint != node.S3Endpoint
		entry.ID, entry.Address, entry.Zone, entry.S3Endpoint = string(node.ID), node.Address, node.Zone, node.S3Endpoint
		file.Nodes = append(file.Nodes, entry)
	}
	return isChanged
}
