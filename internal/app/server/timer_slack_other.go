//go:build !linux

package server

// ConfigureTimerSlack does nothing on this platform.
func ConfigureTimerSlack() {}
