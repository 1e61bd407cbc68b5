package cli

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestInterruptAfterEndOfPipeCancelsPut(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, writer.Close())
	bubble.Run(t, func(t *testing.T) {
		require.NoError(t, confirmEndOfInput(t.Context(), reader))
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		time.AfterFunc(interruptDelay/2, interrupt)
		require.NoError(t, confirmEndOfInput(ctx, io.MultiReader()), "only a pipe has a writer that the signal kills")
		require.ErrorIs(t, confirmEndOfInput(ctx, reader), context.Canceled)
	})
}

func TestWatchRefusesEmptyCursor(t *testing.T) {
	_, r := startLocalCluster(t, 3)
	r.requireSuccess("bucket", "create", "clips")
	r.requireSuccess("put", "clips/a", "-")
	r.requireFailure("--cursor is empty", "watch", "clips", "--until-caught-up", "--cursor", "")
	r.requireFailure("--cursor-file is empty", "watch", "clips", "--until-caught-up", "--cursor-file", "")
	require.Contains(t, r.requireSuccess("watch", "clips", "--until-caught-up", "--cursor", "", "--from-beginning"), "put")
}
