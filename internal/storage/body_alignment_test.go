package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestPaddedChunksSurviveRestarts(t *testing.T) {
	for name, restart := range restartMethods {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			bodies := [][]byte{generateBody(1, object.MaxInlineSize+1), generateBody(2, 100), generateBody(3, object.ChunkSize)}
			f.runUpdate(func(transaction *Transaction) (err error) {
				for index := 0; index < len(bodies) && err == nil; index++ {
					_, err = transaction.PutChunk(testSource, object.ChunkID{Index: uint32(index)}, object.ComputeChecksum(bodies[index]), bodies[index])
				}
				return err
			})
			restart(f)
			for index, expected := range bodies {
				id := object.ChunkID{Index: uint32(index)}
				row, err := f.getDurableChunk(testSource, id)
				require.NoError(t, err)
				require.Equal(t, len(expected) > object.MaxInlineSize, row.Position.GetOffset()%4096 == 0, "whether chunk %d is aligned", index)
				body, err := f.ReadChunk(testSource, id, object.Range{})
				require.NoError(t, err)
				require.Equal(t, expected, body)
			}
		})
	}
}
