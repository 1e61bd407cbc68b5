package workload

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

// faultyStore is an S3 server in memory with one defect.
type faultyStore struct {
	defect       string
	mutex        sync.Mutex
	objects      map[string][]byte
	requestCount int
}

func (s *faultyStore) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	path := request.URL.Path
	stored, isStored := s.objects[path]
	if s.requestCount++; s.defect == "stalls" && s.requestCount == 100 {
		time.Sleep(500 * time.Millisecond)
	}
	etag := fmt.Sprintf(`"%x"`, md5.Sum(stored))
	isConditionMet := (request.Header.Get("If-None-Match") == "" || !isStored) &&
		strings.Contains(etag, request.Header.Get("If-Match"))
	if request.Method == http.MethodGet {
		w.Header().Set("ETag", etag)
	}
	switch {
	case s.defect == "denies reads" && request.Method == http.MethodGet && s.requestCount > 100 && s.requestCount < 200:
		http.Error(w, "<Code>AccessDenied</Code>", http.StatusForbidden)
	case request.Method == http.MethodPut && (s.defect == "loses uploads" && strings.Contains(path, "uploads/") || s.defect == "ignores overwrites" && isStored):
	case request.Method == http.MethodPut && !isConditionMet && s.defect != "ignores conditions":
		http.Error(w, "<Code>PreconditionFailed</Code>", http.StatusPreconditionFailed)
	case request.Method == http.MethodPut:
		s.objects[path] = body
	case !isStored:
		http.Error(w, "<Code>NoSuchKey</Code>", http.StatusNotFound)
	case s.defect == "flips bits":
		_, _ = w.Write(append(bytes.Clone(stored[:len(stored)-1]), ^stored[len(stored)-1]))
	default:
		_, _ = w.Write(stored)
	}
}

func runAgainstFaultyStore(t *testing.T, defect, limits string) *report.Summary {
	t.Helper()
	server := httptest.NewServer(&faultyStore{defect: defect, objects: map[string][]byte{}})
	defer server.Close()
	summary, err := Run(t.Context(), parseWorkload(t, limits+`
duration = "1s"
rate = 500
timeout = "30s"
mix = { get = 8, upload = 1, overwrite = 1, conditional = 0.5 }
conditional_competitors = 1
buckets = [{ name = "a", objects = 5, size = { mean = 1000 } }]
clients = [{ count = 4, protocol = "s3" }]
`), Options{Directory: t.TempDir(), Target: Target{Endpoints: []string{server.URL}}})
	require.NoError(t, err)
	return summary
}

func TestDefectsOfTheStoreFailTheRun(t *testing.T) {
	require.NoError(t, runAgainstFaultyStore(t, "none", noSpeedLimits).GetError())
	for defect, promise := range map[string]history.Promise{
		"loses uploads": history.PromiseDurability, "ignores overwrites": history.PromiseConsistency, "flips bits": history.PromiseConsistency,
		"ignores conditions": history.PromiseConsistency,
	} {
		summary := runAgainstFaultyStore(t, defect, noSpeedLimits)
		require.Equal(t, "VIOLATED", summary.Check.GetStatus(promise), defect)
		require.Error(t, summary.GetError(), defect)
	}
}

func TestFailedOperationsAndSendLagFailTheRun(t *testing.T) {
	summary := runAgainstFaultyStore(t, "denies reads", `max_send_lag = "0s"`)
	require.NoError(t, summary.Check.GetError())
	require.ErrorContains(t, summary.GetError(), "min_success_rate is 0.9999")

	// During the stall, the generator cannot send the operations that exceed max_outstanding.
	summary = runAgainstFaultyStore(t, "stalls", "min_success_rate = 0\nmax_outstanding = 10")
	require.ErrorContains(t, summary.GetError(), "max_send_lag is 10ms")
}

func TestOpenLoopKeepsSendingDuringAStall(t *testing.T) {
	total := &runAgainstFaultyStore(t, "stalls", noSpeedLimits).Load.Total
	require.InDelta(t, 500, total.GetCount(), 100)
	require.Greater(t, total.Reads.GetQuantile(0.9), 200*time.Millisecond, "half of the requests were due during the stall")
	require.Greater(t, total.LongestStall, 200*time.Millisecond)
}
