package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestConditionalWriteOnUpgradeBaseDoesNotOverwriteEarlierToken(t *testing.T) {
	earlier := Token{Version: object.Version{CASCount: 1}, WriterID: object.CreateBlindWriterID(8, true), ModifiedAt: 1}
	later := Token{ReadVersion: object.GetUpgradeBase(1, 0).GetSuccessor(), ReadWriterID: 1}
	require.False(t, earlier.IsOverwritten(&later, true))
	later.ReadWriterID = earlier.WriterID
	require.True(t, earlier.IsOverwritten(&later, true))
}
