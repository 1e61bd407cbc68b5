package cli

import "context"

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
