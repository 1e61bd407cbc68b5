package simulation

import (
	"fmt"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/history"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
)

// objectKeys share prefixes, so that listings with a delimiter depend on several keys.
var objectKeys = []string{"p/x", "p/y", "q", "r/s/t"}

func formatNewKey(number int64) string { return fmt.Sprint("n/", number) }

// workload is the random operations of one client.
type workload struct {
	*run
	random   random
	client   *client
	gateway  *client // For multipart uploads.
	lastSeen map[string]*content
}

func newWorkload(r *run) *workload {
	w := &workload{run: r, random: r.random.deriveStream(), lastSeen: map[string]*content{}}
	clockOffset := pickValue(w.random, 0, r.drawClockOffset(w.random))
	options := dispatch.Options{Timeout: pickValue(w.random, 300*time.Millisecond, time.Second, dispatch.DefaultTimeout),
		Clock: func() time.Time { return time.Now().Add(clockOffset) }}
	if lag := pickValue[uint64](w.random, 0, 0, 1, 3, 100); lag > 0 {
		options.PinConfig = func(newest *routing.Config) *routing.Config { return w.monitor.findStaleConfig(newest, lag) }
	}
	w.client, w.gateway = r.newClient(options, false), r.newClient(options, true)
	return w
}

// runOperations pauses between operations, and sometimes ends a pause early because a config has been chosen: most
// configs of a move last only milliseconds.
func (w *workload) runOperations(deadline time.Time) {
	for time.Now().Before(deadline) {
		w.runOperation()
		timer := time.NewTimer(min(w.random.drawHeavyTailed(w.profile.clientInterval), time.Until(deadline)))
		select {
		case <-timer.C:
		case <-w.wakeups:
			timer.Stop()
		}
	}
}

func (w *workload) runOperation() {
	r, p := w.random, &w.profile
	bucket, key, deleteRate := mainBucket, objectKeys[r.IntN(p.keyCount)], p.deleteRate
	if r.drawEvent(.15) {
		bucket, key, deleteRate = scratchBucket, objectKeys[0], .5
	} else if r.drawEvent(p.newKeyRate) {
		key = formatNewKey(w.newKeyCount.Add(1))
	}
	// The history holds each outcome, so errors need no handling here.
	switch isWrite := r.drawEvent(p.writeRate); {
	case isWrite && r.drawEvent(p.multipartRate):
		w.runUpload(bucket, key)
	case isWrite:
		drawn := w.drawWrite(bucket, key, deleteRate)
		if w.client.writeObject(drawn) == nil {
			w.lastSeen[bucket+"/"+key] = drawn.content
		}
	case r.drawEvent(.25):
		_, _ = w.client.listObjects(bucket, dispatch.ListOptions{Prefix: pickValue(r, "", "", "p/"), Delimiter: pickValue(r, "", "/"),
			StartAfter: pickValue(r, "", "", key), Limit: pickValue(r, 0, 0, 1, 2)})
	default:
		w.lastSeen[bucket+"/"+key], _ = w.client.getObject(bucket, key, pickValue(r, dispatch.GetOptions{}, dispatch.GetOptions{},
			dispatch.GetOptions{IsHeadOnly: true}, dispatch.GetOptions{Range: object.Range{Offset: r.Int64N(minBodySize), Length: r.Int64N(1000)}}))
	}
}

func (w *workload) drawWrite(bucket, key string, deleteRate float64) write {
	r := w.random
	drawn := write{bucket: bucket, key: key, isChunked: r.drawEvent(w.profile.chunkedRate), shouldReserve: r.drawEvent(.2),
		expected: w.lastSeen[bucket+"/"+key]}
	if !r.drawEvent(deleteRate) {
		size := r.IntN(pickValue(r, 100, 100, 4000))
		if r.drawEvent(w.profile.largeRate) {
			size += pickValue(r, object.MaxInlineSize, object.ChunkSize)
		}
		drawn.content = w.contents.createContent(key, size, false)
	}
	switch {
	case !r.drawEvent(w.profile.conditionalRate):
	case drawn.expected != nil && r.drawEvent(.7):
		drawn.condition = history.IfValue
	case drawn.content != nil && r.drawEvent(.5):
		drawn.condition = history.IfAbsent
	default:
		drawn.condition = history.IfPresent
	}
	return drawn
}

// runUpload races Complete against Abort or a second Complete, and sometimes repeats Complete after a delete.
func (w *workload) runUpload(bucket, key string) {
	r := w.random
	started, err := w.gateway.startUpload(bucket, key, r.IntN(1000))
	if err != nil {
		return
	}
	if r.drawEvent(w.profile.conditionalRate) {
		started.write.condition = pickValue(r, history.IfAbsent, history.IfPresent)
	}
	var calls sync.WaitGroup
	for _, call := range []func(*client) error{started.completeUpload, pickValue(r, started.completeUpload, started.abortUpload)} {
		delay := r.drawHeavyTailed(50 * time.Millisecond)
		calls.Go(func() {
			time.Sleep(delay)
			_ = call(w.gateway)
		})
	}
	calls.Wait()
	if r.drawEvent(.5) {
		_ = w.client.writeObject(write{bucket: bucket, key: key})
		_ = started.completeUpload(w.gateway)
	}
	started.recordOutcome()
}
