package cli

import (
	"context"
	"io"
	"os"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

// interruptDelay bounds the time by which the cancellation by a signal may follow the end of the input.
const interruptDelay = 100 * time.Millisecond

// isStream reports whether input is a file that ends when its writer exits, such as a pipe.
func isStream(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
}

// confirmEndOfInput returns an error if input is a stream and ctx ends within interruptDelay. Ctrl-C also kills the writer of a
// pipe, and the end of the truncated input can arrive before the signal does.
func confirmEndOfInput(ctx context.Context, input io.Reader) error {
	if isStream(input) && clock.Sleep(ctx, interruptDelay) != nil {
		return context.Cause(ctx)
	}
	return nil
}

// runUntilCancelled returns the result of transfer, or an error as soon as ctx ends. No signal interrupts a blocking call on a pipe
// or terminal, so transfer may then run until the process exits. It must need no cleanup.
func runUntilCancelled(ctx context.Context, transfer func() error) error {
	result := make(chan error, 1)
	go func() { result <- transfer() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
