// Package sample has the tests that the tests of package testprocess run.
package sample

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/reelhouse/reelstore/internal/testing/testprocess"
)

var directory = flag.String("directory", "", "where each TestBarrier creates its file")

func TestMain(m *testing.M) {
	os.Exit(testprocess.RunTests(m, regexp.MustCompile("Long"), "TestOmitted"))
}

func TestFails(t *testing.T) { t.Error("the reason") }

func TestExits(*testing.T) { os.Exit(3) }

func TestHangs(*testing.T) { time.Sleep(time.Hour) }

func TestPasses(t *testing.T) {
	t.Run("first", func(*testing.T) {})
	t.Run("second", func(*testing.T) {})
}

func TestSkips(t *testing.T) { t.Skip() }

func TestLong(*testing.T) {}

func TestOmitted(*testing.T) {}

func TestBarrierFirst(t *testing.T) { waitForOtherProcess(t) }

func TestBarrierSecond(t *testing.T) { waitForOtherProcess(t) }

func waitForOtherProcess(t *testing.T) {
	if err := os.WriteFile(filepath.Join(*directory, fmt.Sprint(os.Getpid())), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for entries := []os.DirEntry(nil); len(entries) < 2; entries, _ = os.ReadDir(*directory) {
		time.Sleep(time.Millisecond)
	}
}
