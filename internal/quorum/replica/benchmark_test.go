package replica

import (
	"crypto/md5"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// BenchmarkUpload is a source's part in the upload of a new key: the token's query, the accept and the commit, in batches.
func BenchmarkUpload(b *testing.B) {
	const batchSize = 24
	store, err := storage.Open(storage.Options{Directory: b.TempDir(), NodeID: "a"})
	require.NoError(b, err)
	defer store.Close()
	registry, err := Open("a", store, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	config := buildSingleSourceConfig(1)
	config.Epoch = 1
	require.NoError(b, store.Update(func(transaction *storage.Transaction) error {
		registry.getOrCreateReplica(1).installConfig(transaction, config)
		return nil
	}))
	body, fence := make([]byte, 6700), wire.NewFence(config)
	value := object.Entry{Version: consensus.ComputeSuccessor(config, "", object.Version{}), Size: int64(len(body)), Checksum: object.ComputeChecksum(body), MD5: md5.Sum(body)}
	var accepts sync.WaitGroup
	var notices []wire.CommitNotice
	respond := func(rpc.Response) { accepts.Done() }
	b.ReportAllocs()
	for b.Loop() {
		value.Key, value.WriterID = fmt.Sprintf("clips/%016x", rand.Uint64()), rand.Uint64()
		ballot := registry.Promises.DrawBallot(config.Version)
		registry.AnswerQuery(&wire.VersionQuery{Fence: fence, Key: value.Key, IsForToken: true, Prepare: &ballot})
		accept := &rpc.Call{Respond: respond, Request: rpc.Request{Body: body,
			Header: wire.Encode(&wire.InstancePaxosRequest{Fence: fence, Key: value.Key, Base: consensus.ComputeBase(value.Version), Ballot: ballot, Value: &value})}}
		for accepts.Add(1); !registry.tryServeAccept(accept, nil); {
			_, err := store.GetEntry(1, value.Key) // It fills the entry cache after a false positive of the key filter.
			require.NoError(b, err)
		}
		if notices = append(notices, wire.CommitNotice{Fence: fence, Key: value.Key, Version: value.Version, WriterID: value.WriterID}); len(notices) == batchSize {
			accepts.Wait()
			require.NoError(b, registry.CommitValues(notices))
			notices = notices[:0]
		}
	}
	accepts.Wait()
	require.Greater(b, store.GetSummary(1).ObjectCount, int64(b.N-3*batchSize))
}
