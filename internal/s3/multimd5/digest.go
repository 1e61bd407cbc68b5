// Package multimd5 computes the MD5 of concurrent uploads in the lanes of vector registers. One MD5 is a chain of dependent
// instructions, so eight take about as long as one. See journal/measurements/large-object-cpu.md.
package multimd5

import (
	"crypto/md5"
	"hash"
	"slices"
	"sync"
)

// Group hashes the queued data of its digests together. Data stays queued until a caller waits for it, and that caller
// then hashes the data of other digests too. So nobody waits for further data to arrive.
type Group struct {
	mutex      sync.Mutex
	batchEnded sync.Cond
	openCount  int
	backlog    []*Digest // The digests that have queued data and are in no batch, oldest first.
}

// NewGroup returns an empty Group.
func NewGroup() *Group {
	g := new(Group)
	g.batchEnded.L = &g.mutex
	return g
}

// Digest is the MD5 of one stream.
type Digest struct {
	group *Group
	hash  hash.Hash // Owned by the batch that has the digest.

	// The group's mutex guards these. Only a batch changes hashedBytes and queue[0].
	queue                    [][]byte
	queuedBytes, hashedBytes int64 // Both count from the start of the stream.
}

// NewDigest returns the digest of an empty stream. The caller must call Finish.
func (g *Group) NewDigest() *Digest {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.openCount++
	return &Digest{group: g, hash: md5.New()}
}

// QueueData appends data to the stream. data is in use until waitUntilHashed returns, which any goroutine may call.
func (d *Digest) QueueData(data []byte) (waitUntilHashed func()) {
	g := d.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(data) > 0 {
		if d.queue = append(d.queue, data); len(d.queue) == 1 {
			g.backlog = append(g.backlog, d)
		}
		d.queuedBytes += int64(len(data))
	}
	end := d.queuedBytes
	if g.openCount == 1 || !hasVectorUnit { // A delay would gain nothing.
		go d.hashUntil(end)
	}
	return func() { d.hashUntil(end) }
}

// Finish returns the MD5 of the stream. It is the last call.
func (d *Digest) Finish() [md5.Size]byte {
	d.hashUntil(d.queuedBytes)
	d.group.mutex.Lock()
	defer d.group.mutex.Unlock()
	d.group.openCount--
	return [md5.Size]byte(d.hash.Sum(nil))
}

// hashUntil returns when the first end bytes of the stream are hashed.
func (d *Digest) hashUntil(end int64) {
	g := d.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for d.hashedBytes < end {
		if index := slices.Index(g.backlog, d); index < 0 {
			g.batchEnded.Wait()
		} else {
			g.backlog = slices.Delete(g.backlog, index, index+1)
			g.runBatch(g.takeBatch(d))
		}
	}
}

// takeBatch returns first, and the digests that it removes from the backlog to share the lanes with it.
func (g *Group) takeBatch(first *Digest) []*Digest {
	batch := append(make([]*Digest, 0, laneCount), first)
	if first.canUseLane() {
		g.backlog = slices.DeleteFunc(g.backlog, func(other *Digest) (isTaken bool) {
			if isTaken = len(batch) < laneCount && other.canUseLane(); isTaken {
				batch = append(batch, other)
			}
			return isTaken
		})
	}
	return batch
}

// canUseLane reports whether the queued data starts with a whole block of the stream.
func (d *Digest) canUseLane() bool {
	return hasVectorUnit && d.hashedBytes%md5.BlockSize == 0 && len(d.queue[0]) >= md5.BlockSize
}

// runBatch hashes equally many bytes of each digest. The caller holds the mutex, which is released meanwhile.
func (g *Group) runBatch(batch []*Digest) {
	hashes, inputs, size := make([]hash.Hash, len(batch)), make([][]byte, len(batch)), len(batch[0].queue[0])
	for index, d := range batch {
		hashes[index], inputs[index], size = d.hash, d.queue[0], min(size, len(d.queue[0]))
	}
	g.mutex.Unlock()
	if len(batch) == 1 {
		hashes[0].Write(inputs[0])
	} else {
		size -= size % md5.BlockSize
		writeInLanes(hashes, inputs, size)
	}
	g.mutex.Lock()
	for _, d := range batch {
		if d.queue[0], d.hashedBytes = d.queue[0][size:], d.hashedBytes+int64(size); len(d.queue[0]) == 0 {
			d.queue = slices.Delete(d.queue, 0, 1)
		}
		if len(d.queue) > 0 {
			g.backlog = append(g.backlog, d)
		}
	}
	g.batchEnded.Broadcast()
}
