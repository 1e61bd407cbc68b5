package simulation

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxChunkRetention is the promised time from the end of an upload until its unreferenced chunks are gone.
const maxChunkRetention = 10 * time.Minute

func (s *scenario) sumUnreferencedBytes(names ...string) (byteCount int64) {
	for _, name := range names {
		byteCount += s.getMachine(name).getNode().Store.SumUnreferencedBytes()
	}
	return byteCount
}

func (s *scenario) moveSource(from, to string) {
	s.t.Helper()
	s.beginMove(from, to)
	s.waitForCondition("the move has ended", func() bool { return !s.getConfig().IsMoving() })
}

// startStalledUpload uploads the first chunk of w, and returns the pipe that accepts the rest of its body.
func (s *scenario) startStalledUpload(writer *client, w write) (body *io.PipeWriter, wait func() (object.Entry, error)) {
	reader, body := io.Pipe()
	s.t.Cleanup(func() { _ = body.Close() }) // It never fails.
	var entry object.Entry
	waitForUpload := startCall(func() (err error) {
		entry, _, err = writer.dispatcher.UploadBody(s.t.Context(), w.bucket, w.key, io.MultiReader(bytes.NewReader(w.content.body[:object.ChunkSize]), reader), -1)
		return err
	})
	time.Sleep(time.Second)
	require.EqualValues(s.t, 3*object.ChunkSize, s.sumUnreferencedBytes("a", "b", "c"))
	return body, func() (object.Entry, error) {
		err := waitForUpload()
		return entry, err
	}
}

func (s *scenario) newLargePut() write {
	return write{bucket: mainBucket, key: testKey, content: s.contents.createContent(testKey, object.ChunkSize+100, false)}
}

func TestChunksOfDeadClientExpireDespiteMovesRestartsAndClocks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.healCluster()
		writer := s.newClientVia(time.Second)
		body, wait := s.startStalledUpload(writer, s.newLargePut())
		s.network.dropMessages(matchSender(writer.name))
		deadline := time.Now().Add(maxChunkRetention)
		for _, move := range []string{"ad", "be", "ca", "db", "ec", "ad"} {
			time.Sleep(80 * time.Second)
			s.moveSource(move[:1], move[1:])
			s.getMachine(move[1:]).crashProcess()
			s.startMachines(move[1:])
			s.getMachine(move[1:]).clockOffset.Add(-int64(time.Hour))
		}
		time.Sleep(time.Until(deadline))
		require.Zero(s.t, s.sumUnreferencedBytes("a", "b", "c", "d", "e"))
		s.requireSmallLogs("a", "b", "c", "d", "e")
		require.NoError(s.t, body.CloseWithError(io.ErrUnexpectedEOF))
		_, err := wait()
		require.Error(s.t, err)
	})
}

func (s *scenario) requireSmallLogs(names ...string) {
	s.t.Helper()
	for _, name := range names {
		statistics := s.getMachine(name).getNode().Store.GetStatistics()
		require.Less(s.t, statistics.UsedBytes-statistics.IndexBytes, int64(object.ChunkSize/2), "the log of node %s", name)
	}
}

func TestFailedUploadReleasesItsChunksAtOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.healCluster()
		body, wait := s.startStalledUpload(s.newClientVia(time.Second), s.newLargePut())
		require.NoError(s.t, body.CloseWithError(io.ErrUnexpectedEOF))
		_, err := wait()
		require.ErrorIs(s.t, err, io.ErrUnexpectedEOF)
		time.Sleep(15 * time.Second)
		require.Zero(s.t, s.sumUnreferencedBytes("a", "b", "c"))
		s.requireSmallLogs("a", "b", "c")
	})
}

// Each new source is pending for longer than a blob's lifetime, and in the end no first source remains.
func TestSlowUploadSurvivesMovesRestartsAndClocks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.healCluster()
		put, writer := s.newLargePut(), s.newClientVia(dispatch.DefaultTimeout)
		body, wait := s.startStalledUpload(writer, put)
		for _, move := range []string{"ad", "be", "cf"} {
			_, err := s.startMove("e", s.partitionID, move[:1], move[1:], object.BlobLifetime+time.Minute)
			require.NoError(s.t, err)
			time.Sleep(object.BlobLifetime + time.Minute)
			s.waitForCondition("the move has ended", func() bool { return !s.getConfig().IsMoving() })
			require.EqualValues(s.t, object.ChunkSize, s.sumUnreferencedBytes(move[1:]))
		}
		for _, name := range []string{"d", "e", "f"} {
			s.getMachine(name).crashProcess()
			s.getMachine(name).clockOffset.Store(int64(48 * time.Hour))
			s.startMachines(name)
		}
		time.Sleep(time.Minute)
		_, err := body.Write(put.content.body[object.ChunkSize:])
		require.NoError(s.t, err)
		require.NoError(s.t, body.Close())
		entry, err := wait()
		require.NoError(s.t, err)

		entry.Key = put.key
		operation := writer.beginWrite(put)
		_, err = writer.dispatcher.Write(context.Background(), mainBucket, &entry, nil, dispatch.WriteOptions{})
		writer.endOperation(operation, err)
		require.NoError(s.t, err)
		s.requireRead(put.content)
	})
}

// The backfill takes three lifetimes to copy the blobs of one entry, which follows them in the feed.
func TestSlowBackfillCopiesEachChunkOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const blobCount, blobBytes, bytesPerSecond = 30, 300 << 10, 10 << 10
		writer, entry := s.newClientVia(dispatch.DefaultTimeout), object.Entry{Key: object.HiddenPrefix + "large"}
		for range blobCount {
			extent, err := writer.dispatcher.UploadBlob(context.Background(), mainBucket, testKey, bytes.NewReader(make([]byte, blobBytes)))
			require.NoError(s.t, err)
			entry.Size, entry.Extents = entry.Size+extent.Size, append(entry.Extents, extent)
		}
		_, err := writer.dispatcher.Write(context.Background(), mainBucket, &entry, nil, dispatch.WriteOptions{})
		require.NoError(s.t, err)
		s.healCluster()

		var fetchCount atomic.Int64
		s.network.dropMessages(matchRequests(wire.MethodBackfillChunk), matchSender("d"), func(*message) bool { return fetchCount.Add(1) < 0 }) // It only counts.
		s.getMachine("d").getNode().Puller.SetBandwidthLimit(bytesPerSecond)
		s.beginMove("a", "d")
		time.Sleep(2 * object.BlobLifetime)
		require.True(s.t, s.getConfig().IsMoving())
		time.Sleep(2 * object.BlobLifetime)
		s.waitForSources("bcd")
		require.EqualValues(s.t, blobCount, fetchCount.Load())
	})
}
