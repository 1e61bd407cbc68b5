package clock

import (
	"context"
	"fmt"
	"time"
)

// WaitUntil calls check until it returns nil, at intervals that grow to maxInterval. After timeout it returns the last
// error that the timeout has not caused.
func WaitUntil(ctx context.Context, timeout, maxInterval time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	for err := check(ctx); err != nil; {
		if Sleep(ctx, min(max(time.Since(start)/4, time.Millisecond), maxInterval)) != nil {
			return fmt.Errorf("after %v: %w", time.Since(start).Round(time.Millisecond), err)
		}
		if next := check(ctx); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return nil
}
