package server

import (
	"cmp"
	"slices"
	"sync"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// maxPoolsPerCredential bounds the connections of the standbys that use one access key. Up to this many have a pool of their own,
// so that they do not wait for each other's responses.
const maxPoolsPerCredential = 8

// originPools holds a node's connections to the origins of standbys. Its zero value is empty. It is safe for concurrent use.
type originPools struct {
	mutex sync.Mutex
	pools map[originCredential][]*sharedPool
}

// originCredential holds the fields of a cluster file that configure a pool.
type originCredential struct {
	accessKey, secretKey, sessionToken, caCertificate string
	isPlaintext                                       bool
}

type sharedPool struct {
	pool      *rpc.Pool
	userCount int
}

// connectToCluster is the standby.Connector of a server. It connects as a client of the cluster of file.
func (o *originPools) connectToCluster(file *clusterfile.File) (rpc.Transport, func(), error) {
	options, err := file.NewPoolOptions()
	if err != nil {
		return nil, nil, err
	}
	options.ReusesBodies = true
	credential := originCredential{file.AccessKey, file.SecretKey, file.SessionToken, file.CACertificate, file.IsPlaintext}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.pools == nil {
		o.pools = make(map[originCredential][]*sharedPool)
	}
	if len(o.pools[credential]) < maxPoolsPerCredential {
		o.pools[credential] = append(o.pools[credential], &sharedPool{pool: rpc.NewPool(options)})
	}
	shared := slices.MinFunc(o.pools[credential], func(first, second *sharedPool) int { return cmp.Compare(first.userCount, second.userCount) })
	shared.userCount++
	return shared.pool, sync.OnceFunc(func() {
		if o.removeUser(credential, shared) {
			shared.pool.Close()
		}
	}), nil
}

func (o *originPools) removeUser(credential originCredential, shared *sharedPool) (isUnused bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	shared.userCount--
	o.pools[credential] = slices.DeleteFunc(o.pools[credential], func(known *sharedPool) bool { return known.userCount == 0 })
	if len(o.pools[credential]) == 0 {
		delete(o.pools, credential)
	}
	return shared.userCount == 0
}
