package watch

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// catchUp returns the events and the cursor of a watch up to the batch in which it has caught up.
func (c *testCluster) catchUp(store *client.Client, name string, options client.WatchOptions) (events []client.Event, cursor string, err error) {
	for batch, err := range store.Watch(c.ctx, name, &options) {
		if events = append(events, batch.Events...); err != nil || !batch.CaughtUpAt.IsZero() {
			return events, batch.Cursor, err
		}
	}
	panic("the watch has ended without an error")
}

// startWatch returns after the first batch, with a function that waits for the next event or the watch's error.
func (c *testCluster) startWatch(store *client.Client, name string) (readEvent func() (client.Event, error)) {
	next, stop := iter.Pull2(store.Watch(c.ctx, name, nil))
	c.Cleanup(stop)
	_, err, _ := next()
	require.NoError(c, err)
	return func() (client.Event, error) {
		for {
			if batch, err, _ := next(); err != nil {
				return client.Event{}, err
			} else if len(batch.Events) > 0 {
				return batch.Events[0], nil
			}
		}
	}
}

func TestConsumerThatRestartsSeesEveryLastChangeThroughFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	_, cursor, err := c.catchUp(c.store, bucket, client.WatchOptions{})
	require.NoError(t, err)
	firstCursor, seen := cursor, newMirror()
	ctx, cancel := context.WithCancel(c.ctx)
	var consumer sync.WaitGroup
	defer consumer.Wait()
	defer cancel()
	consumer.Go(func() {
		for ctx.Err() == nil {
			lifetime, crash := context.WithTimeout(ctx, rand.N(time.Second))
			for batch, err := range c.store.Watch(lifetime, bucket, &client.WatchOptions{Cursor: cursor}) {
				if err != nil {
					assert.Error(t, lifetime.Err(), "the watch has ended with %v", err)
					break
				}
				for _, event := range batch.Events {
					seen.applyEvent(event.Key, event.Version.String(), event.Type == client.EventDelete)
				}
				cursor = batch.Cursor
			}
			crash()
		}
	})
	stopWriters := c.startWriters()
	c.injectFaults(func() { c.waitForEvents(seen) })
	stopWriters()
	c.waitForContent(seen)

	events, _, err := c.catchUp(c.store, bucket, client.WatchOptions{Cursor: firstCursor})
	require.NoError(t, err)
	late := newMirror()
	for _, event := range events {
		late.applyEvent(event.Key, event.Version.String(), event.Type == client.EventDelete)
	}
	c.waitForContent(late)
}

func TestWatch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 6)

	t.Run("events describe the writes that took effect", func(t *testing.T) {
		c := c.bindToTest(t)
		before := c.putObject("events/before")
		_, cursor, err := c.catchUp(c.store, bucket, client.WatchOptions{Prefix: "events/"})
		require.NoError(t, err)
		c.putObject("other")
		_, err = c.store.Put(c.ctx, bucket, "events/before", strings.NewReader("refused"), &client.PutOptions{Condition: client.IfAbsent()})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		large, err := c.store.Put(c.ctx, bucket, "events/large", strings.NewReader(strings.Repeat("x", 3<<20)), nil)
		require.NoError(t, err)
		events, cursor, err := c.catchUp(c.store, bucket, client.WatchOptions{Prefix: "events/", Cursor: cursor})
		require.NoError(t, err)
		events = slices.DeleteFunc(events, func(event client.Event) bool { return event.Key == before.Key && event.Version == before.Version }) // It may commit late.
		require.Equal(t, []client.Event{{Type: client.EventPut, ObjectInfo: large}}, events)

		require.NoError(t, c.store.Delete(c.ctx, bucket, "events/large", nil))
		events, _, err = c.catchUp(c.store, bucket, client.WatchOptions{Prefix: "events/", Cursor: cursor})
		require.NoError(t, err)
		last := events[slices.IndexFunc(events, func(event client.Event) bool { return event.Key == large.Key })]
		require.Equal(t, []any{client.EventDelete, "events/large"}, []any{last.Type, last.Key})
		require.Greater(t, last.Version.String(), large.Version.String())
	})

	t.Run("a watch from the beginning covers every page and partition", func(t *testing.T) {
		c := c.bindToTest(t)
		for _, partitioning := range []adminapi.Partitioning{adminapi.PartitionByRange, adminapi.PartitionByHash} {
			const keyCount = 1200
			name := "by-" + string(partitioning)
			_, err := c.admin.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: name, PartitionBy: partitioning})
			require.NoError(t, err)
			var puts errgroup.Group
			puts.SetLimit(32)
			for index := range keyCount {
				puts.Go(func() error {
					_, err := c.store.Put(c.ctx, name, fmt.Sprintf("%d/%01000d", index%3, index), strings.NewReader("x"), nil)
					return err
				})
			}
			require.NoError(t, puts.Wait())
			_, err = c.admin.SplitBucket(c.ctx, adminapi.SplitRequest{Name: name, PartitionCount: 2}, nil)
			require.NoError(t, err)
			for prefix, expectedCount := range map[string]int{"": keyCount, "0/": keyCount / 3, "1/": keyCount / 3, "2/": keyCount / 3, "3/": 0} {
				events, _, err := c.catchUp(c.store, name, client.WatchOptions{Prefix: prefix, IsFromBeginning: true})
				require.NoError(t, err)
				require.Len(t, events, expectedCount, "bucket %s, prefix %q", name, prefix)
			}
		}
	})

	t.Run("a wrong cursor is refused", func(t *testing.T) {
		c := c.bindToTest(t)
		require.NoError(t, c.store.CreateBucket(c.ctx, "short-lived"))
		_, cursor, err := c.catchUp(c.store, "short-lived", client.WatchOptions{})
		require.NoError(t, err)
		for _, options := range []client.WatchOptions{{Cursor: cursor[:len(cursor)-2]}, {Cursor: "?"}, {Cursor: cursor, Prefix: "a"}, {Prefix: "\xffu/"},
			{Prefix: strings.Repeat("a", 1025)}} {
			_, _, err := c.catchUp(c.store, "short-lived", options)
			require.ErrorIs(t, err, client.ErrInvalid, "%+v", options)
		}
		readEvent := c.startWatch(c.store, "short-lived")
		require.NoError(t, c.store.DeleteBucket(c.ctx, "short-lived"))
		_, err = readEvent()
		require.ErrorIs(t, err, client.ErrNoSuchBucket)
		require.NoError(t, c.store.CreateBucket(c.ctx, "short-lived"))
		for _, name := range []string{"short-lived", bucket, "absent"} {
			_, _, err = c.catchUp(c.store, name, client.WatchOptions{Cursor: cursor})
			require.ErrorIs(t, err, client.ErrNoSuchBucket, name)
		}
	})

	t.Run("a watch needs the read right for as long as it runs", func(t *testing.T) {
		c := c.bindToTest(t)
		key := c.createKey(adminapi.RightRead)
		reader := c.openClient(key.AccessKey, key.SecretKey)
		require.NoError(t, c.store.CreateBucket(c.ctx, "public"))
		c.makePublic("public")
		for _, name := range []string{"public", "_system"} {
			_, _, err := c.catchUp(reader, name, client.WatchOptions{})
			require.ErrorIs(t, err, client.ErrAccessDenied, name)
		}
		readEvent := c.startWatch(reader, bucket)
		c.putObject("allowed")
		event, err := readEvent()
		require.NoError(t, err)
		require.Equal(t, "allowed", event.Key)
		require.NoError(t, c.admin.RevokeKey(c.ctx, key.AccessKey))
		c.putObject("denied")
		_, err = readEvent()
		require.ErrorIs(t, err, client.ErrAccessDenied)
	})

	t.Run("the command resumes from its cursor file", func(t *testing.T) {
		c := c.bindToTest(t)
		cursorPath := filepath.Join(t.TempDir(), "cursor")
		arguments := []string{"--cluster", c.FilePath, "watch", bucket + "/command/", "--cursor-file", cursorPath}
		running := exec.CommandContext(c.ctx, binaryPath, append(arguments, "--json")...)
		pipe, err := running.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, running.Start())
		decoder := json.NewDecoder(bufio.NewReader(pipe))
		readRecord := func(recordType string) (record map[string]any) {
			for record["type"] != recordType {
				record = nil
				require.NoError(t, decoder.Decode(&record))
			}
			return record
		}
		readRecord("cursor")
		info := c.putObject("command/first")
		record := readRecord("put")
		require.Equal(t, []any{info.Key, info.ETag, info.Version.String()}, []any{record["key"], record["etag"], record["version"]})
		laterCursors := []any{readRecord("cursor")["cursor"], readRecord("cursor")["cursor"]} // The earlier one has been saved.
		require.NoError(t, running.Process.Signal(os.Interrupt))
		for decoder.Decode(&record) == nil {
			laterCursors = append(laterCursors, record["cursor"])
		}
		require.NoError(t, running.Wait())
		saved, err := os.ReadFile(cursorPath)
		require.NoError(t, err)
		require.Contains(t, laterCursors, strings.TrimSpace(string(saved)))

		resume := func() string {
			output, err := exec.CommandContext(c.ctx, binaryPath, append(arguments, "--until-caught-up")...).Output()
			require.NoError(t, err)
			return string(output)
		}
		// An event repeats while no source that answers has committed its write before the cursor.
		c.waitForCheck(func() error {
			if output := resume(); output != "" {
				require.Equal(t, "put\tcommand/first\n", output)
				return fmt.Errorf("the cursor has not passed %q", output)
			}
			return nil
		})
		c.putObject("command/line\nbreak")
		require.Equal(t, "put\t\"command/line\\nbreak\"\n", strings.Replace(resume(), "put\tcommand/first\n", "", 1))
	})
}
