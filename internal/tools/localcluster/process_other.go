//go:build !linux

package localcluster

import (
	"errors"
)

func setThreadAffinity(cpus []int) error {
	if len(cpus) > 0 {
		return errors.New("pinning to CPUs requires Linux")
	}
	return nil
}

// waitUntilStopped does not wait, because only Linux has a binding of waitid.
func waitUntilStopped(int) error { return nil }
