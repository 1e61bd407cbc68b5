// Package supervisor runs one process for each disk of a server. A node exits after a failed fsync and can block forever
// on a hung disk, so only a process of its own keeps that from the other disks.
package supervisor

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/reelhouse/reelstore/internal/base/childprocess"
	"github.com/reelhouse/reelstore/internal/base/clock"
)

// A process that fails maxFailureCount times within failureWindow stays down, so that its copies are replaced.
const (
	maxFailureCount = 5
	failureWindow   = 5 * time.Minute
	restartDelay    = time.Second
)

// Options configure Run.
type Options struct {
	Disks      []int
	GetCommand func(disk int) []string // The program and its arguments.
	Output     io.Writer               // Receives the processes' standard error. It must allow concurrent writes.
	Logger     *slog.Logger
}

type result struct {
	disk int
	err  error
}

// Run keeps the process of each disk running until ctx ends, and then stops them with SIGTERM. SIGHUP starts those that
// have stayed down. It fails once all are down, or if one fails to stop cleanly.
func Run(ctx context.Context, options Options) (err error) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	results, stoppedDisks := make(chan result), options.Disks
	startStoppedDisks := func() {
		for _, disk := range stoppedDisks {
			go func() { results <- result{disk, superviseDisk(ctx, options, disk)} }()
		}
		stoppedDisks = nil
	}
	for startStoppedDisks(); len(stoppedDisks) < len(options.Disks); {
		select {
		case ended := <-results:
			stoppedDisks, err = append(stoppedDisks, ended.disk), errors.Join(err, ended.err)
		case <-hangups:
			startStoppedDisks()
		}
	}
	if ctx.Err() == nil {
		return errors.New("the node of every disk has failed")
	}
	return err
}

// superviseDisk returns when the disk's process stays down. Its error is that of a shutdown.
func superviseDisk(ctx context.Context, options Options, disk int) error {
	runtime.LockOSThread() // The kernel kills the process when the thread that has started it ends.
	defer runtime.UnlockOSThread()
	var failureTimes []time.Time
	for ctx.Err() == nil {
		err := runProcess(ctx, options, disk)
		if ctx.Err() != nil {
			return err
		}
		failureTimes = append(slices.DeleteFunc(failureTimes, func(failedAt time.Time) bool { return time.Since(failedAt) > failureWindow }), time.Now())
		if err == nil || len(failureTimes) == maxFailureCount {
			options.Logger.Error("the node of a disk stays down until SIGHUP", "disk", disk, "error", err)
			break
		}
		options.Logger.Warn("the node of a disk has failed, and restarts", "disk", disk, "error", err)
		_ = clock.Sleep(ctx, restartDelay) // The loop tests ctx.
	}
	return nil
}

func runProcess(ctx context.Context, options Options, disk int) error {
	arguments := options.GetCommand(disk)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr, command.SysProcAttr = options.Output, childprocess.NewAttributes()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if err := command.Start(); err != nil {
		return err
	}
	options.Logger.Info("started the node of a disk", "disk", disk, "pid", command.Process.Pid)
	if err := command.Wait(); !errors.Is(err, context.Canceled) { // Wait returns that for exit code 0 after Cancel.
		return err
	}
	return nil
}
