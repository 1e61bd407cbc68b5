package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

func TestStateWithoutSettledIncarnationDecodes(t *testing.T) {
	expected := &state{SourceID: 7, StoredEnd: "m", DamageCount: 3, ReplacedIDs: []routing.SourceID{5}}
	fieldCount, fields, err := msgp.ReadArrayHeaderBytes(wire.Encode(expected))
	require.NoError(t, err)
	// A zero SettledIncarnation is the last byte.
	encoded := append(msgp.AppendArrayHeader(nil, fieldCount-1), fields[:len(fields)-1]...)
	decoded := new(state)
	rest, err := decoded.UnmarshalMsg(encoded)
	require.NoError(t, err)
	require.Empty(t, rest)
	require.Equal(t, expected, decoded)
}
