// Package content generates bodies that prove which write they came from, and verifies them at the speed of memcmp.
//
// A body consists of blocks. Each block starts with the write's value, and continues with a slice of a fixed random
// table whose offset depends on the key, the value and the block's index. So any range of MinRangeLength bytes names its
// write, and bytes of another key, version or offset do not match.
package content

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	blockSize  = 512
	valueSize  = 8
	tableSize  = 1 << 18
	goldenStep = 0x9e3779b97f4a7c15

	// MinSize is the size of the smallest body.
	MinSize = 2 * valueSize
	// MinRangeLength is the length from which every range contains a whole value.
	MinRangeLength = blockSize + valueSize
)

var getTable = sync.OnceValue(func() []byte {
	table := make([]byte, tableSize+blockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(table) // It never fails.
	return table
})

// HashKey returns the number that ties a body to its bucket and key.
func HashKey(bucket, key string) uint64 { return xxh3.HashStringSeed(key, xxh3.HashString(bucket)) }

// getFiller returns the bytes that follow the value in the block at blockIndex.
func getFiller(table []byte, keyHash, value uint64, blockIndex int64) []byte {
	mixed := (keyHash ^ value*goldenStep) + uint64(blockIndex)*goldenStep
	offset := ((mixed ^ mixed>>31) * goldenStep >> 32) % tableSize
	return table[offset : offset+blockSize-valueSize]
}

// Generate returns a body of size bytes, at least MinSize.
func Generate(keyHash, value uint64, size int64) []byte {
	table, body := getTable(), make([]byte, 0, size+valueSize)
	for blockIndex := int64(0); int64(len(body)) < size; blockIndex++ {
		body = binary.LittleEndian.AppendUint64(body, value)
		filler := getFiller(table, keyHash, value, blockIndex)
		body = append(body, filler[:max(min(int64(len(filler)), size-int64(len(body))), 0)]...)
	}
	return body[:size]
}

// Verifier is an io.Writer that checks the bytes from Start to End of a body. That range must contain a whole value.
type Verifier struct {
	KeyHash    uint64
	Start, End int64

	value     uint64
	pending   []byte // Received before the first whole value.
	isCorrupt bool
}

// Write checks the next bytes. It never fails.
func (v *Verifier) Write(data []byte) (int, error) {
	byteCount := len(data)
	if v.value == 0 {
		if len(v.pending) > 0 {
			data = append(v.pending, data...)
		}
		valueOffset := int((blockSize - v.Start%blockSize) % blockSize)
		if len(data) < valueOffset+valueSize {
			v.pending = bytes.Clone(data)
			return byteCount, nil
		}
		v.value, v.pending = binary.LittleEndian.Uint64(data[valueOffset:]), nil
		v.isCorrupt = v.isCorrupt || v.value == 0
	}
	var encodedValue [valueSize]byte
	binary.LittleEndian.PutUint64(encodedValue[:], v.value)
	for table := getTable(); len(data) > 0; {
		var expected []byte
		if offset := v.Start % blockSize; offset < valueSize {
			expected = encodedValue[offset:]
		} else {
			expected = getFiller(table, v.KeyHash, v.value, v.Start/blockSize)[offset-valueSize:]
		}
		length := min(len(expected), len(data))
		v.isCorrupt = v.isCorrupt || !bytes.Equal(data[:length], expected[:length])
		data, v.Start = data[length:], v.Start+int64(length)
	}
	return byteCount, nil
}

// GetResult returns the value that the bytes name. isIntact is false if a byte was wrong, missing or in excess.
func (v *Verifier) GetResult() (value uint64, isIntact bool) {
	return v.value, !v.isCorrupt && v.Start == v.End && v.value != 0
}

// HasWrongBytes reports whether any byte so far was wrong.
func (v *Verifier) HasWrongBytes() bool { return v.isCorrupt }
