package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestStateWithoutSettledIncarnationDecodes(t *testing.T) {
	expected := &state{SourceID: 7, StoredEnd: "m", DamageCount: 3, ReplacedIDs: []routing.SourceID{5}}
	fieldCount, fields, err := msgp.ReadArrayHeaderBytes(wire.Encode(expected))
	require.NoError(t, err)
	// The zero values of SettledIncarnation and the fields after it take one byte each.
	for _, missingCount := range []int{1, 2, 3} {
		encoded := append(msgp.AppendArrayHeader(nil, fieldCount-uint32(missingCount)), fields[:len(fields)-missingCount]...)
		decoded := new(state)
		rest, err := decoded.UnmarshalMsg(encoded)
		require.NoError(t, err)
		require.Empty(t, rest)
		require.Equal(t, expected, decoded)
	}
}
