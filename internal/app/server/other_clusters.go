package server

import (
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// connectToCluster is the standby.Connector of a server. It connects as a client of the cluster of file.
func connectToCluster(file *clusterfile.File) (rpc.Transport, func(), error) {
	options, err := file.NewPoolOptions()
	if err != nil {
		return nil, nil, err
	}
	options.ReusesBodies = true
	pool := rpc.NewPool(options)
	return pool, pool.Close, nil
}
