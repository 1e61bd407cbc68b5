//go:build !linux

package workload

import "time"

// pollTimer is an ordinary timer on platforms without timerfd.
type pollTimer struct{}

func openPollTimer() (*pollTimer, error) { return new(pollTimer), nil }

func (*pollTimer) sleep(delay time.Duration) { time.Sleep(max(delay, time.Microsecond)) }

func (*pollTimer) close() {}

func sleepThread(delay time.Duration) { time.Sleep(delay) }
