// Command reelstore runs and administers a replicated object store.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/reelhouse/reelstore/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown. Restoring the default action lets a second one end the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
