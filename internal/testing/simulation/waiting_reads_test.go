package simulation

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestReadsThatWaitForAQuorumHoldFewBodies(t *testing.T) {
	const readCount, bodySize = 1000, object.MaxInlineSize
	const maxHeldBytes = 64 << 20
	runScenario(t, func(s *scenario) {
		s.writeOn(write{bucket: mainBucket, key: testKey, content: s.contents.createContent(testKey, bodySize, false)}, "a", "b", "c")
		transport, config := s.newKeyTransport(s.createKey(mainBucket, adminapi.RightRead).AccessKey), s.getConfig()
		request := rpc.Request{Method: wire.MethodGet, Timeout: time.Second,
			Header: wire.Encode(&wire.GetRequest{Target: wire.Target{PartitionID: config.PartitionID, ConfigVersion: config.Version}, Key: testKey})}
		readBody := func() error {
			response, err := wire.Call(s.t.Context(), transport, s.getMachine("a").getAddress(), request)
			var reply wire.GetReply
			if err == nil {
				_, err = wire.DecodeResponse(response, &reply)
			}
			assert.Equal(s.t, bodySize, len(response.Body)) //nolint:testifylint // Len would print the body.
			assert.Equal(s.t, reply.Entry.Checksum, object.ComputeChecksum(response.Body))
			return err
		}
		require.NoError(s.t, readBody())

		queries := s.network.holdMessages(matchRequests(wire.MethodVersions), matchSender("a"))
		heapBefore := measureLiveHeap()
		var reads errgroup.Group
		for range readCount {
			reads.Go(readBody)
		}
		time.Sleep(20 * time.Millisecond)
		synctest.Wait()
		assert.Less(s.t, measureLiveHeap()-heapBefore, int64(maxHeldBytes))
		queries.releaseMessages()
		require.NoError(s.t, reads.Wait())
	})
}

// Only the reading node holds the newest version, so each read writes it back.
func TestReadsThatWaitForAWriteBackHoldFewBodies(t *testing.T) {
	const readCount, maxHeldCount = 300, 48 << 20 / object.MaxInlineSize
	runScenario(t, func(s *scenario) {
		transport, config := s.newKeyTransport(s.createKey(mainBucket, adminapi.RightRead).AccessKey), s.getConfig()
		s.writeTimestampedOn(write{bucket: mainBucket, key: testKey, content: s.contents.createContent(testKey, object.MaxInlineSize, false)}, "a")
		request := rpc.Request{Method: wire.MethodGet, Timeout: time.Second,
			Header: wire.Encode(&wire.GetRequest{Target: wire.Target{PartitionID: config.PartitionID, ConfigVersion: config.Version}, Key: testKey})}
		writeBacks := s.network.holdMessages(matchRequests(wire.MethodReplicate), matchSender("a"))
		codes := make(chan wire.Code, readCount)
		sendRead := func() {
			response, err := wire.Call(s.t.Context(), transport, s.getMachine("a").getAddress(), request)
			if err == nil {
				_, err = wire.DecodeResponse(response, new(wire.GetReply))
			}
			codes <- wire.GetCode(err)
		}
		for range readCount {
			go sendRead()
		}
		for range readCount - maxHeldCount {
			require.Equal(s.t, wire.CodeOverloaded, <-codes)
		}
		writeBacks.releaseMessages()
		for range maxHeldCount {
			require.Equal(s.t, wire.CodeOK, <-codes)
		}
	})
}
