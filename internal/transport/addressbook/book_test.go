package addressbook

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func acceptAddress(string) error { return nil }

func TestBooksAgreeWhateverTheOrderOfClaims(t *testing.T) {
	claims := []Claim{{"a", "first", 1}, {"a", "second", 2}, {"a", "third", 2}, {"b", "listed", 0}}
	forward, backward := NewBook("x", "own", acceptAddress), NewBook("y", "own", acceptAddress)
	for index := range claims {
		forward.AddClaims(claims[index])
		backward.AddClaims(claims[len(claims)-1-index])
	}
	require.Equal(t, "third", forward.Resolve("a", "listed"))
	require.Equal(t, "other", forward.Resolve("b", "other"))
	require.Empty(t, forward.listClaims(backward.getDigest()))
	require.Equal(t, claims[2:3], backward.listClaims(0))
}

func TestNodeRefutesAClaimThatItHasForgotten(t *testing.T) {
	book := NewBook("a", "new", acceptAddress)
	for range 3 { // Once for each bucket.
		require.NoError(t, book.ReplaceAddress("old", 0))
	}
	require.Equal(t, Claim{"a", "new", 1}, book.GetOwnClaim())
	book.AddClaims(Claim{"a", "old", 7})
	for range 2 {
		require.NoError(t, book.refuteDispute())
		require.Equal(t, Claim{"a", "new", 8}, book.GetOwnClaim())
	}
}

func TestDuplicateNodeIssuesNoClaim(t *testing.T) {
	errDuplicate := errors.New("duplicate node ID")
	book := NewBook("a", "new", func(string) error { return errDuplicate })
	book.AddClaims(Claim{"a", "old", 7})
	require.ErrorIs(t, book.refuteDispute(), errDuplicate)
	require.Empty(t, book.listClaims(1))
}
