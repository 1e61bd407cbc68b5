package multimd5

import (
	"crypto/md5"
	"fmt"
	"hash"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func generateData(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func skipWithoutVectorUnit(t testing.TB) {
	if !hasVectorUnit {
		t.Skip("the processor has no AVX-512")
	}
}

func TestStandardLibraryStateHasKnownFormat(t *testing.T) {
	require.NotNil(t, saveState(md5.New()))
}

func TestLanesMatchStandardLibrary(t *testing.T) {
	skipWithoutVectorUnit(t)
	for streamCount := 1; streamCount <= laneCount; streamCount++ {
		for _, size := range []int{md5.BlockSize, 3 * md5.BlockSize, maxStepBytes, 2*maxStepBytes + md5.BlockSize} {
			var hashes []hash.Hash
			var streams, inputs [][]byte
			for lane := range streamCount {
				// Each stream has its own position, address alignment and tail.
				stream, start := generateData(lane, lane*md5.BlockSize+size+2*lane)[lane:], lane*md5.BlockSize
				hashes, streams, inputs = append(hashes, md5.New()), append(streams, stream), append(inputs, stream[start:])
				hashes[lane].Write(stream[:start])
			}
			writeInLanes(hashes, inputs, size)
			for lane, stream := range streams {
				hashes[lane].Write(inputs[lane][size:])
				require.Equal(t, md5.Sum(stream), [md5.Size]byte(hashes[lane].Sum(nil)), "lane %d of %d, size %d", lane, streamCount, size)
			}
		}
	}
}

func TestWaiterHashesQueuedDataOfOtherDigests(t *testing.T) {
	skipWithoutVectorUnit(t)
	group := NewGroup()
	var digests []*Digest
	for range laneCount + 1 {
		digests = append(digests, group.NewDigest())
	}
	var waitForLast func()
	for index, digest := range digests {
		waitForLast = digest.QueueData(generateData(index, 4096))
	}
	waitForLast()
	require.Equal(t, []*Digest{digests[laneCount-1]}, group.backlog)
	for index, digest := range digests {
		require.Equal(t, md5.Sum(generateData(index, 4096)), digest.Finish())
	}
}

func TestConcurrentStreamsMatchStandardLibrary(t *testing.T) {
	group := NewGroup()
	var streams sync.WaitGroup
	for worker := range 2 * laneCount {
		streams.Go(func() {
			random := rand.New(rand.NewPCG(uint64(worker), 0))
			for range 20 {
				digest, expected := group.NewDigest(), md5.New()
				var waiters sync.WaitGroup
				for range random.IntN(8) {
					size := random.IntN(200) * md5.BlockSize
					if random.IntN(5) == 0 {
						size = random.IntN(200)
					}
					data := generateData(random.Int(), size)
					expected.Write(data)
					waitUntilHashed := digest.QueueData(data)
					waiters.Go(func() {
						waitUntilHashed()
						clear(data) // As the next user of a pooled buffer would.
					})
				}
				assert.Equal(t, [md5.Size]byte(expected.Sum(nil)), digest.Finish())
				waiters.Wait()
			}
		})
	}
	streams.Wait()
	require.Empty(t, group.backlog)
	require.Zero(t, group.openCount)
}

func BenchmarkStreams(b *testing.B) {
	for _, streamCount := range []int{1, 2, 4, laneCount} {
		b.Run(fmt.Sprint(streamCount), func(b *testing.B) {
			group, data := NewGroup(), generateData(0, streamCount<<20)
			digests := make([]*Digest, streamCount)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				for index := range digests {
					digests[index] = group.NewDigest()
				}
				for index, digest := range digests {
					digest.QueueData(data[index<<20:][:1<<20])
				}
				for _, digest := range digests {
					digest.Finish()
				}
			}
		})
	}
}
