package simulation

import (
	"fmt"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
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
	guest    *client // Has no rights. Nil unless settings change.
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
	if r.profile.hasSplits {
		w.guest = r.newClientAs(options, rpc.Principal{AccessKey: guestKeyID})
	}
	return w
}

func (w *workload) runOperations(deadline time.Time) {
	for time.Now().Before(deadline) {
		w.runOperation()
		w.pauseClient(min(w.random.drawHeavyTailed(w.profile.clientInterval), time.Until(deadline)))
	}
}

// pauseClient sometimes returns early because a config has been chosen: most configs of a move last only milliseconds.
func (w *workload) pauseClient(duration time.Duration) {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-w.wakeups:
	}
}

func (w *workload) runOperation() {
	r, p := w.random, &w.profile
	bucket, key, deleteRate := mainBucket, objectKeys[r.IntN(p.keyCount)], p.deleteRate
	if r.drawEvent(p.scratchRate) {
		bucket, key, deleteRate = scratchBucket, pickValue(r, p.scratchKeys...), .5
	} else if r.drawEvent(p.newKeyRate) {
		key = formatNewKey(w.newKeyCount.Add(1))
	}
	// The history holds each outcome, so errors need no handling here.
	switch isWrite := r.drawEvent(p.writeRate); {
	case isWrite && r.drawEvent(p.multipartRate):
		w.runUpload(bucket, key)
	case isWrite && p.burstRate > 0 && r.drawEvent(p.burstRate):
		w.runBurst(bucket, key)
	case isWrite:
		drawn := w.drawWrite(bucket, key, deleteRate)
		if w.client.writeObject(drawn) == nil {
			w.lastSeen[bucket+"/"+key] = drawn.content
		}
	case p.hasSplits && r.drawEvent(.15):
		w.readAsGuest(bucket, key)
	case p.hasSplits && r.drawEvent(.3):
		_ = w.client.listPages(bucket, dispatch.ListOptions{Prefix: pickValue(r, "", "", "", "n/", "p", "p/", "r/"), Delimiter: pickValue(r, "", "/"),
			StartAfter: pickValue(r, "", "", key, pickValue(r, splitPoints...)), Limit: pickValue(r, 0, 1, 2, 5)}, 4)
	case r.drawEvent(.25):
		_, _ = w.client.listObjects(bucket, dispatch.ListOptions{Prefix: pickValue(r, "", "", "p/"), Delimiter: pickValue(r, "", "/"),
			StartAfter: pickValue(r, "", "", key), Limit: pickValue(r, 0, 0, 1, 2)})
	default:
		w.lastSeen[bucket+"/"+key], _ = w.client.getObject(bucket, key, pickValue(r, dispatch.GetOptions{}, dispatch.GetOptions{},
			dispatch.GetOptions{IsHeadOnly: true}, dispatch.GetOptions{Range: object.Range{Offset: r.Int64N(minBodySize), Length: r.Int64N(1000)}}))
	}
}

// readAsGuest reads or lists without rights, which only a public bucket may allow.
func (w *workload) readAsGuest(bucket, key string) {
	start := time.Now()
	var err error
	if w.random.drawEvent(.7) {
		_, err = w.guest.getObject(bucket, key, dispatch.GetOptions{IsHeadOnly: true})
	} else {
		_, err = w.guest.listObjects(bucket, dispatch.ListOptions{Prefix: key[:1]})
	}
	if err == nil {
		w.monitor.checkPublicRead(bucket, start)
	}
}

func (w *workload) drawWrite(bucket, key string, deleteRate float64) write {
	r := w.random
	drawn := write{bucket: bucket, key: key, isChunked: r.drawEvent(w.profile.chunkedRate), shouldReserve: r.drawEvent(.2),
		expected: w.lastSeen[bucket+"/"+key]}
	if w.profile.hasSplits && r.drawEvent(.15) {
		drawn.delay = r.drawHeavyTailed(500 * time.Millisecond)
	}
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
	// The delay derives from an earlier draw, so that each seed keeps its sequence of operations.
	if drawn.shouldReserve && drawn.content != nil && drawn.content.md5[0]%3 == 0 {
		drawn.abandonDelay = time.Duration(1+int(drawn.content.md5[1])) * time.Millisecond
	}
	return drawn
}

// runUpload races Complete against Abort or a second Complete, and sometimes repeats Complete after a delete.
func (w *workload) runUpload(bucket, key string) {
	r := w.random
	owner := w.monitor.findOwner(w.monitor.getNewestConfig(bucket).PartitionID, key)
	started, err := w.gateway.startUpload(bucket, key, r.IntN(1000))
	if err != nil {
		return
	}
	if w.profile.hasSplits {
		time.Sleep(r.drawHeavyTailed(time.Second))
		if w.monitor.findOwner(owner.GetBucketID(), key).PartitionID != owner.PartitionID {
			w.monitor.countEvent("multipart upload passed to a child")
		}
		if bucket == mainBucket && r.drawEvent(.5) { // A deletion ends the uploads of the scratch bucket.
			started.checkListed()
		}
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
		if !started.isCompleted && !started.isAborted && started.write.content.md5[0]%2 == 0 { // No draw, so that each seed keeps its sequence.
			_ = started.addUnusedPart()
		}
		_ = w.client.writeObject(write{bucket: bucket, key: key})
		_ = started.completeUpload(w.gateway)
	}
	started.recordOutcome()
}
