package storage

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRaiseFormatVersionKeepsADeclaredLoss(t *testing.T) {
	f := newFixture(t)
	require.ErrorContains(t, f.RaiseFormatVersion(255), "this build supports versions 1 to")
	f.DeclareLost(errors.New("restored"))
	require.NoError(t, f.RaiseFormatVersion(FormatVersion))
	saved, err := f.readIdentityFile(identityFileNames[0])
	require.NoError(t, err)
	require.NotEqual(t, f.GetIdentity().Incarnation, saved.Incarnation)
	require.Empty(t, saved.Lineage)
}
