package multipart

import (
	"context"
	"crypto/md5"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const testBucket = "clips"

// directTransport delivers every call to a node in this process.
type directTransport struct{ handlers sync.Map }

func (d *directTransport) IsConnected(string) bool { return true }

func (d *directTransport) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	handler, isStarted := d.handlers.Load(address)
	if !isStarted {
		done(rpc.Response{}, rpc.ErrNotSent)
		return
	}
	var once sync.Once
	timeout := time.AfterFunc(request.Timeout, func() { once.Do(func() { done(rpc.Response{}, rpc.ErrTimeout) }) })
	handler.(rpc.Handler).HandleCall(&rpc.Call{Request: request, Principal: rpc.Principal{IsPeer: true}, ReceivedAt: time.Now(),
		Respond: func(response rpc.Response) {
			timeout.Stop()
			once.Do(func() { done(response, nil) })
		}})
}

// fixture is a cluster of six nodes with one bucket, which starts on the first three.
type fixture struct {
	*testing.T
	*Service
	node              *node.Node
	childNode         *node.Node
	childDestinations []routing.Destination
}

func runWithCluster(t *testing.T, test func(f *fixture)) {
	bubble.Run(t, func(t *testing.T) {
		transport, secret, addresses := new(directTransport), auth.GenerateSecret(), []string{"n1", "n2", "n3", "n4", "n5", "n6"}
		var nodes []*node.Node
		var destinations []routing.Destination
		for _, address := range addresses {
			started, err := node.Start(node.Options{Continuity: continuity.NewMonitor(continuity.State{}), HeartbeatTransport: transport, ID: routing.NodeID(address), Address: address, Zone: address, Seeds: addresses, Secret: secret,
				Transport: transport, Store: storage.Options{FS: vfs.NewMem(), Directory: "data", Mark: new(storage.MemoryMark), IsSimulation: true}})
			require.NoError(t, err)
			defer started.Close()
			defer transport.handlers.Delete(address)
			transport.handlers.Store(address, started.Handler())
			nodes = append(nodes, started)
			destinations = append(destinations, routing.Destination{NodeID: routing.NodeID(address), Address: address, Zone: address,
				Incarnation: started.Replicas.GetIncarnation()})
		}
		require.NoError(t, nodes[0].Directory.CreateSystemBucket(t.Context(), destinations[:3]))
		time.Sleep(3 * time.Second)
		_, err := nodes[0].Directory.CreateBucket(t.Context(), testBucket, destinations[:3])
		require.NoError(t, err)
		test(&fixture{T: t, Service: &Service{Dispatcher: nodes[0].Dispatcher, Clock: time.Now}, node: nodes[0],
			childNode: nodes[3], childDestinations: destinations[3:]})
	})
}

// splitBucket moves the keys from point on to the last three nodes, and waits until the split has settled.
func (f *fixture) splitBucket(point string) {
	root, err := f.node.Dispatcher.GetConfig(f.Context(), testBucket)
	require.NoError(f, err)
	_, err = f.node.Reconfigurer.Propose(f.Context(), root.PartitionID, func(current *routing.Config) (*routing.Config, error) {
		return current.StartSplit(point, f.childDestinations, time.Now().UnixNano())
	})
	require.NoError(f, err)
	time.Sleep(2 * time.Second)
	require.Equal(f, point, f.node.Directory.GetConfig(root.PartitionID).Interval.End)
}

func (f *fixture) addPart(upload *Upload, number int, content string) (PartReference, error) {
	extent, err := f.node.Dispatcher.UploadBlob(f.Context(), testBucket, upload.Key, strings.NewReader(content))
	require.NoError(f, err)
	reference := PartReference{Number: number, MD5: md5.Sum([]byte(content))}
	return reference, f.AddPart(f.Context(), upload, Part{Number: number, Extent: extent, MD5: reference.MD5}, dispatch.WriteOptions{})
}

func (f *fixture) createUpload(key string, contents ...string) (upload *Upload, references []PartReference) {
	name, err := f.Create(f.Context(), testBucket, key, []object.Attribute{{Name: "content-type", Value: "video/mp4"}})
	require.NoError(f, err)
	upload, err = f.GetUpload(f.Context(), name)
	require.NoError(f, err)
	for index, content := range contents {
		reference, err := f.addPart(upload, index+1, content)
		require.NoError(f, err)
		references = append(references, reference)
	}
	return upload, references
}

const absent = "(absent)"

func (f *fixture) readObject(key string) string {
	found, err := f.node.Dispatcher.Get(f.Context(), testBucket, key, dispatch.GetOptions{})
	if wire.GetCode(err) == wire.CodeNotFound {
		return absent
	}
	require.NoError(f, err)
	body := f.node.Dispatcher.OpenBody(f.Context(), found, object.Range{})
	defer body.Close()
	content, err := io.ReadAll(body)
	require.NoError(f, err)
	return string(content)
}

func (f *fixture) countEntries(prefix string) int {
	page, err := f.node.Dispatcher.List(f.Context(), testBucket, dispatch.ListOptions{Prefix: prefix})
	require.NoError(f, err)
	return len(page.Items)
}

// createSweeper returns a function that sweeps once to start the timers, and again after advancing the clock by a duration.
func (f *fixture) createSweeper(dispatcher Dispatcher, store LocalStore) func(duration time.Duration) {
	var now time.Time
	startedAt := time.Now()
	sweeper := NewSweeper(SweeperOptions{NodeID: "n1", Dispatcher: dispatcher, Store: store, ListPartitions: f.node.Directory.ListPartitions,
		Clock: func() time.Time { return now }, GetUptime: func() time.Duration { return now.Sub(startedAt) }})
	var offset time.Duration
	return func(duration time.Duration) {
		time.Sleep(time.Second) // The local copy receives the latest writes.
		for _, step := range []time.Duration{0, duration} {
			offset += step
			now = time.Now().Add(offset)
			sweeper.Sweep(f.Context())
		}
	}
}

// crashingDispatcher performs a number of writes and then fails every call, as if its process had died. The reply to the
// last write is lost. The write of an unsettled record does not count.
type crashingDispatcher struct {
	Dispatcher
	mutex               sync.Mutex
	remainingWriteCount int
}

var errCrashed = wire.NewError(wire.CodeOutcomeUnknown, "the gateway crashed")

func (d *crashingDispatcher) runWrite(write func() (dispatch.WriteResult, error)) (result dispatch.WriteResult, err error) {
	d.mutex.Lock()
	d.remainingWriteCount--
	remaining := d.remainingWriteCount
	d.mutex.Unlock()
	if remaining >= 0 {
		result, err = write()
	}
	if remaining <= 0 {
		return dispatch.WriteResult{}, errCrashed
	}
	return result, err
}

func (d *crashingDispatcher) Get(ctx context.Context, bucket, key string, options dispatch.GetOptions) (*dispatch.Object, error) {
	if d.remainingWriteCount <= 0 {
		return nil, errCrashed
	}
	return d.Dispatcher.Get(ctx, bucket, key, options)
}

func (d *crashingDispatcher) ProbeKey(ctx context.Context, bucket, key string) (wire.Token, error) {
	if d.remainingWriteCount <= 0 {
		return wire.Token{}, errCrashed
	}
	return d.Dispatcher.ProbeKey(ctx, bucket, key)
}

func (d *crashingDispatcher) Write(ctx context.Context, bucket string, entry *object.Entry, inline []byte, options dispatch.WriteOptions) (dispatch.WriteResult, error) {
	if object.IsUnsettledUploadMD5(entry.MD5) && d.remainingWriteCount > 0 {
		return d.Dispatcher.Write(ctx, bucket, entry, inline, options)
	}
	return d.runWrite(func() (dispatch.WriteResult, error) { return d.Dispatcher.Write(ctx, bucket, entry, inline, options) })
}

func (d *crashingDispatcher) WriteWithToken(ctx context.Context, bucket string, token wire.Token, entry *object.Entry, inline []byte) (dispatch.WriteResult, error) {
	return d.runWrite(func() (dispatch.WriteResult, error) {
		return d.Dispatcher.WriteWithToken(ctx, bucket, token, entry, inline)
	})
}

func (f *fixture) createCrashingService(writeCount int) *Service {
	return &Service{Dispatcher: &crashingDispatcher{Dispatcher: f.Dispatcher, remainingWriteCount: writeCount}, Clock: time.Now}
}
