// Package knownbug marks a test as an expected failure, for a bug in docs/reference/known-issues.md.
//
// The test asserts its set-up as usual, so that an error there fails it. It passes only the check of the broken promise to
// this package:
//
//	knownbug.ExpectFailure(t, "A refused put is stored", func(t require.TestingT) {
//		require.ErrorIs(t, err, client.ErrNotFound)
//	})
//
// With REELSTORE_FAIL_KNOWN_BUGS=1, a bug that shows fails its test.
package knownbug

import (
	"fmt"
	"os"
	"runtime"
	"strings"

	"github.com/stretchr/testify/require"
)

const strictVariable = "REELSTORE_FAIL_KNOWN_BUGS"

// Test is the part of [testing.TB] that this package uses.
type Test interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Skipf(format string, arguments ...any)
}

// ExpectFailure is for a bug that shows in every run. It skips the rest of test if check fails, and fails test if check
// passes. title is that of the entry in the known issues.
func ExpectFailure(test Test, title string, check func(require.TestingT)) {
	test.Helper()
	if !runCheck(test, title, check) {
		test.Fatalf("known issue %q did not show: remove its mark, and its entries in README.md and docs/reference/known-issues.md", title)
	}
}

// AllowFailure is [ExpectFailure] for a bug that depends on a race or on timing: test continues if check passes.
func AllowFailure(test Test, title string, check func(require.TestingT)) {
	test.Helper()
	runCheck(test, title, check)
}

// runCheck reports whether check failed. It gives check a goroutine, which FailNow can end.
func runCheck(test Test, title string, check func(require.TestingT)) (hasFailed bool) {
	test.Helper()
	var failures failureRecorder
	done := make(chan struct{})
	go func() {
		defer close(done)
		check(&failures)
	}()
	<-done
	if len(failures) == 0 {
		return false
	}
	report := test.Skipf
	if os.Getenv(strictVariable) != "" {
		report = test.Fatalf
	}
	report("expected failure, known issue %q: %s", title, strings.Join(failures, "\n"))
	return true
}

type failureRecorder []string

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	*r = append(*r, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() { runtime.Goexit() }
