package multimd5

import (
	"crypto/md5"
	"encoding"
	"encoding/binary"
	"fmt"
	"hash"
	"math"
)

const (
	laneCount = 8
	// maxStepBytes bounds one call of hashBlocks, which the scheduler cannot preempt, to about 0.1 ms.
	maxStepBytes = 64 << 10

	// The saved state of crypto/md5 is stateMagic, four words, a partial block and the length, all big-endian. The package
	// hash promises that later releases restore it.
	stateMagic = "md5\x01"
	stateSize  = len(stateMagic) + md5.Size + md5.BlockSize + 8
)

// laneState holds the words A to D of RFC 1321 for each lane.
type laneState [4][laneCount]uint32

// sineTable is the table T of RFC 1321.
var sineTable = func() (table [64]uint32) {
	for index := range table {
		table[index] = uint32(math.Abs(math.Sin(float64(index+1))) * (1 << 32))
	}
	return table
}()

// writeInLanes writes the first size bytes of each input to its hash. size, and what each hash has had, are whole blocks.
func writeInLanes(hashes []hash.Hash, inputs [][]byte, size int) {
	var state laneState
	var saved [laneCount][]byte
	for lane, target := range hashes {
		saved[lane] = saveState(target)
		for word := range state {
			state[word][lane] = binary.BigEndian.Uint32(saved[lane][len(stateMagic)+4*word:])
		}
	}
	for offset := 0; offset < size; offset += maxStepBytes {
		end := min(offset+maxStepBytes, size)
		var starts [laneCount]*byte
		for lane := range starts { // A spare lane repeats the last input.
			starts[lane] = &inputs[min(lane, len(inputs)-1)][offset:end][0]
		}
		hashBlocks(&state, &starts, end-offset, &sineTable)
	}
	for lane, target := range hashes {
		for word := range state {
			binary.BigEndian.PutUint32(saved[lane][len(stateMagic)+4*word:], state[word][lane])
		}
		length := saved[lane][stateSize-8:]
		binary.BigEndian.PutUint64(length, binary.BigEndian.Uint64(length)+uint64(size))
		if err := target.(encoding.BinaryUnmarshaler).UnmarshalBinary(saved[lane]); err != nil {
			panic(fmt.Sprintf("restore the state of crypto/md5: %v", err))
		}
	}
}

// saveState returns nil if source saves its state in an unknown format.
func saveState(source hash.Hash) []byte {
	saved, err := source.(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil || len(saved) != stateSize || string(saved[:len(stateMagic)]) != stateMagic {
		return nil
	}
	return saved
}
