package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func TestOnlyStandbysWithOneCredentialSharePools(t *testing.T) {
	const usersPerPool = 3
	certificate := auth.Secret{}.GetCACertificate()
	var origins originPools
	secretsByPool, closers := make(map[rpc.Transport][]string), []func(){}
	for range usersPerPool * maxPoolsPerCredential {
		for _, secretKey := range []string{"first", "second"} {
			transport, closeTransport, err := origins.connectToCluster(&clusterfile.File{AccessKey: "key", SecretKey: secretKey, CACertificate: certificate})
			require.NoError(t, err)
			secretsByPool[transport], closers = append(secretsByPool[transport], secretKey), append(closers, closeTransport)
		}
	}
	require.Len(t, secretsByPool, 2*maxPoolsPerCredential)
	for _, secretKeys := range secretsByPool {
		require.Equal(t, []string{secretKeys[0], secretKeys[0], secretKeys[0]}, secretKeys)
	}
	for _, closeTransport := range closers[1:] {
		closeTransport()
		closeTransport()
	}
	require.Len(t, origins.pools, 1, "a pool stays open for its last user")
	closers[0]()
	require.Empty(t, origins.pools)
}
