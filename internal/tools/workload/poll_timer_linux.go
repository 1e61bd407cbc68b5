package workload

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// pollTimer is a timer that expires through Go's network poller. Unlike time.Sleep, which preempts the run queue, it wakes
// its goroutine only together with the goroutines that have responses to read.
type pollTimer struct {
	file *os.File
	raw  syscall.RawConn
}

func openPollTimer() (*pollTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	return &pollTimer{file, raw}, err
}

func (t *pollTimer) sleep(delay time.Duration) {
	isArmed := false
	_ = t.raw.Read(func(descriptor uintptr) (isDone bool) { // It fails only after close.
		if isArmed {
			return true
		}
		isArmed = true
		return unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 1))}, nil) != nil
	})
}

func (t *pollTimer) close() { _ = t.file.Close() }

// sleepThread blocks the calling thread for up to delay, without Go's timers and network poller.
func sleepThread(delay time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil) // A signal only ends it early.
}
