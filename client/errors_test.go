package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestOverloadAlwaysCarriesRetryAfter(t *testing.T) {
	var failure *Error
	require.ErrorAs(t, wrapError(t.Context(), "get", "clips", "key", wire.NewError(wire.CodeOverloaded, "the window is full")), &failure)
	require.Positive(t, failure.RetryAfter)
}
