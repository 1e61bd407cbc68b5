package simulation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// versionsBucket exists in the seeds with versioning. Those also enable it on the main bucket, under the ordinary workload.
const versionsBucket = "versions"

const versionClientCount = 3

// versionWorkload is the random operations on versionsBucket, and the changes of versioning.
type versionWorkload struct {
	*run
	isVersioned atomic.Bool // A change of versionsBucket has been acknowledged.
	tagCount    atomic.Int64

	mutex    sync.Mutex
	knownIDs map[string][]object.Version // Deleted ones included.
}

func (c *cluster) setVersioning(via, bucket string, versioning routing.Versioning) error {
	err := c.runCommand(via, func(ctx context.Context, running *node.Node) error {
		return running.Admin.UpdateSettings(ctx, bucket, func(settings *routing.Settings) { settings.Versioning = versioning })
	})
	c.trace.addEvent("operator: versioning of %s %s through %s: %v", bucket, versioning, via, err)
	return err
}

// setUpVersions creates versionsBucket, and returns its actors.
func (r *run) setUpVersions() (actors []func(deadline time.Time), err error) {
	w, stream := &versionWorkload{run: r, knownIDs: map[string][]object.Version{}}, r.random.deriveStream()
	if _, err := r.createBucket(r.names[0], versionsBucket, r.drawNames(stream, routing.CopyCount)); err != nil {
		return nil, fmt.Errorf("create bucket %s: %w", versionsBucket, err)
	}
	if stream.drawEvent(.6) {
		w.changeVersioning(r.names[0], routing.VersioningEnabled)
	}
	suspensionRate := pickValue(stream, 0, .5)
	actors = append(actors, func(deadline time.Time) {
		for sleepUntil(deadline, stream.drawUniform(r.profile.duration/4)) {
			if via := pickValue(stream, r.names...); stream.drawEvent(suspensionRate) {
				w.changeVersioning(via, routing.VersioningSuspended)
			} else {
				w.changeVersioning(via, routing.VersioningEnabled)
			}
		}
	})
	for range versionClientCount {
		stream := r.random.deriveStream()
		client := versionClient{r.newClient(dispatch.Options{Timeout: pickValue(stream, 300*time.Millisecond, time.Second, dispatch.DefaultTimeout)}, true), versionsBucket}
		actors = append(actors, func(deadline time.Time) {
			for sleepUntil(deadline, stream.drawHeavyTailed(r.profile.clientInterval)) {
				w.runBurst(stream, client)
			}
		})
	}
	return actors, nil
}

func (w *versionWorkload) changeVersioning(via string, versioning routing.Versioning) {
	if w.setVersioning(via, versionsBucket, versioning) == nil {
		w.isVersioned.Store(true)
		w.monitor.countEvent("versioning " + versioning.String())
	}
	_ = w.setVersioning(via, mainBucket, versioning) // The history holds for every setting.
}

// runBurst starts up to three operations on one key within a few round trips.
func (w *versionWorkload) runBurst(r random, client versionClient) {
	key := objectKeys[r.IntN(w.profile.keyCount)]
	var operations sync.WaitGroup
	for range pickValue(r, 1, 1, 3) {
		stream := r.deriveStream()
		operations.Go(func() {
			time.Sleep(stream.drawUniform(20 * baseLatency))
			w.runOperation(stream, client, key)
		})
	}
	operations.Wait()
}

// runOperation ignores errors, because the history holds each outcome.
func (w *versionWorkload) runOperation(r random, client versionClient, key string) {
	var id object.Version
	switch known := w.pickKnownID(r, key); {
	case r.drawEvent(.05):
		if started, err := client.startUpload(client.bucket, key, r.IntN(1000)); err == nil {
			id, _ = client.completeVersion(started)
		}
	case known.IsZero() || r.drawEvent(.35):
		drawn := write{bucket: client.bucket, key: key, isChunked: r.drawEvent(w.profile.chunkedRate), shouldReserve: r.drawEvent(.5)}
		if r.drawEvent(.8) {
			drawn.content = w.contents.createContent(key, r.IntN(4000), false)
		}
		if r.drawEvent(.15) {
			drawn.delay = r.drawHeavyTailed(500 * time.Millisecond)
		}
		drawn.condition = pickValue(r, history.Unconditional, history.Unconditional, history.Unconditional, history.IfPresent)
		id, _ = client.addVersion(drawn)
	case r.drawEvent(.3):
		_ = client.removeVersion(key, known)
	case r.drawEvent(.2) && w.isVersioned.Load(): // Without versioning, a listing does not show the ID of a tagged object.
		_ = client.tagVersion(key, known, fmt.Sprint("count=", w.tagCount.Add(1)))
	case r.drawEvent(.4):
		_, _ = client.listVersions(objectKeys, dispatch.ListOptions{Prefix: pickValue(r, "", "", "p/", key), Delimiter: pickValue(r, "", "", "/"), Limit: pickValue(r, 0, 2, 5)})
	default:
		seen, _ := client.readVersion(key, pickValue(r, wire.VersionSelector{ID: known}, wire.VersionSelector{ID: known}, wire.VersionSelector{IsNull: true}, wire.VersionSelector{}))
		id = seen.ID
	}
	if !id.IsZero() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.knownIDs[key] = append(w.knownIDs[key], id)
	}
}

// pickKnownID prefers the latest ID, whose delete promotes another version. It returns zero if key has none.
func (w *versionWorkload) pickKnownID(r random, key string) object.Version {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	ids := w.knownIDs[key]
	if len(ids) == 0 {
		return object.Version{}
	}
	return pickValue(r, ids[len(ids)-1], pickValue(r, ids...))
}

// checkVersionsServed reads every version back, with a new client.
func (r *run) checkVersionsServed() error {
	reader := versionClient{r.newClient(dispatch.Options{}, false), versionsBucket}
	return waitUntil(maxMessageDelay, func() error {
		_, err := reader.readAllVersions(objectKeys)
		return err
	})
}
