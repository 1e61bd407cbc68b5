package simulation

import (
	"crypto/md5"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// content is the body of one put. No two puts share one.
type content struct {
	value     uint64
	key       string
	body      []byte
	md5       [md5.Size]byte
	partCount uint32
	version   atomic.Pointer[string] // The first that a put or a read has returned.
}

func (c *content) getETag() string { return object.FormatETag(c.md5, c.partCount) }

// contentTable identifies bodies by their MD5, so that head requests and range reads can be checked too.
type contentTable struct {
	lastValue atomic.Uint64
	byMD5     sync.Map // Of *content.
}

// minBodySize makes every body, and each half of it, unique.
const minBodySize = 32

// createContent returns a new body of at least size bytes. If isMultipart is set, its MD5 is that of its two halves as parts.
func (t *contentTable) createContent(key string, size int, isMultipart bool) *content {
	created := &content{value: t.lastValue.Add(1), key: key, body: make([]byte, max(size, minBodySize))}
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], created.value)
	_, _ = rand.NewChaCha8(seed).Read(created.body) // It never fails.
	if created.md5 = md5.Sum(created.body); isMultipart {
		halves := created.splitBody()
		first, second := md5.Sum(halves[0]), md5.Sum(halves[1])
		created.md5, created.partCount = md5.Sum(append(first[:], second[:]...)), 2
	}
	t.byMD5.Store(created.md5, created)
	return created
}

func (c *content) splitBody() [2][]byte {
	return [2][]byte{c.body[:len(c.body)/2], c.body[len(c.body)/2:]}
}

// findContent returns the body that entry describes, or nil if no client wrote it to that key.
func (t *contentTable) findContent(entry *object.Entry) *content {
	if found, isFound := t.byMD5.Load(entry.MD5); isFound && found.(*content).key == entry.Key {
		return found.(*content)
	}
	return nil
}
