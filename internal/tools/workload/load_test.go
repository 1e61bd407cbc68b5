package workload

import (
	"context"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/content"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// memoryDriver answers reads at once from bodies, which it never changes.
type memoryDriver struct {
	driver.Driver
	bodies map[string][]byte
}

func (d memoryDriver) Get(_ context.Context, _, key string, _ object.Range, sink io.Writer) ([16]byte, error) {
	_, err := sink.Write(d.bodies[key])
	return [16]byte{}, err
}

// createMemoryRun returns a run of reads whose measured load started at start, and its one client.
func createMemoryRun(t testing.TB, start time.Time) (*run, *client) {
	workload, err := spec.Parse("test.toml", []byte(`duration = "24h"
rate = 1
mix = { get = 1 }
buckets = [{ name = "a", objects = 1000, size = { mean = 6700 }, key_skew = 0.99 }]
clients = [{ count = 1 }]`))
	require.NoError(t, err)
	writer, err := history.CreateFile(filepath.Join(t.TempDir(), "history"), history.Header{})
	require.NoError(t, err)
	r := &run{Options: Options{Shard: Shard{0, 1}}, workload: workload, catalog: newCatalog(workload, "run", 1), createdAt: start,
		recorder: &recorder{writer: writer, errors: map[string]*errorCount{}}}
	t.Cleanup(func() { require.NoError(t, r.recorder.closeHistory()) })
	r.loadStart.Store(&start)
	bodies := map[string][]byte{}
	segments, _ := r.listSegments(nil)
	for name := range segments[0].iterateObjects() {
		bodies[name.key] = content.Generate(content.HashKey(name.bucket.name, name.key), 1, 6700)
	}
	return r, &client{Driver: memoryDriver{bodies: bodies}, group: &workload.Clients[0]}
}

func TestLagCountsAsLatencyAndTowardsTheTimeout(t *testing.T) {
	r, sender := createMemoryRun(t, time.Now().Add(-time.Hour))
	r.workload.Timeout.Duration = 10 * time.Minute
	for _, lag := range []time.Duration{time.Minute, 11 * time.Minute} {
		call := r.newChooser(0).drawRequest(sender, 0)
		call.intendedAt = time.Now().Add(-lag)
		r.measureRequest(&call)
		samples, _ := r.recorder.takeSamples(r.catalog.buckets)
		taken := samples[call.bucket.getRoot()][0]
		require.GreaterOrEqual(t, int64(taken.latencyMicros), lag.Microseconds())
		require.Equal(t, lag > r.workload.Timeout.Duration, taken.status == statusNeverSent)
	}
}

// BenchmarkRead measures the generator's own work for one read of 6.7 KB: drawing, verifying and recording it.
func BenchmarkRead(b *testing.B) {
	r, sender := createMemoryRun(b, time.Now())
	var chooserCount atomic.Int32
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for c := r.newChooser(int(chooserCount.Add(1))); iterations.Next(); {
			call := c.drawRequest(sender, 0)
			call.intendedAt = time.Now()
			r.measureRequest(&call)
		}
	})
}
