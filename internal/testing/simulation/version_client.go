package simulation

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// versionClient records its operations for history.CheckVersions. All version clients of a cluster use one bucket, whose
// keys no other client writes.
type versionClient struct {
	*client
	bucket string
}

func (c versionClient) recordOperation(operation history.VersionOperation, start time.Time, err error) {
	operation.Start, operation.End, operation.Outcome = start.UnixNano(), time.Now().UnixNano(), history.ClassifyError(err)
	name := [...]string{"added", "removed", "tagged", "read"}[operation.Kind]
	c.cluster.trace.addEvent("client: %s versions of %s by %s, from %v ago: %+v: %v", name, operation.Key, c.name, time.Since(start), operation.Versions, err)
	if err == nil {
		c.cluster.monitor.countEvent("version " + name)
	}
	c.cluster.monitor.mutex.Lock()
	defer c.cluster.monitor.mutex.Unlock()
	c.cluster.monitor.versionOperations = append(c.cluster.monitor.versionOperations, operation)
}

func (c versionClient) recordWrite(kind history.VersionKind, key string, written history.SeenVersion, start time.Time, err error) {
	c.recordOperation(history.VersionOperation{Kind: kind, Key: key, Versions: []history.SeenVersion{written}}, start, err)
}

// addVersion returns the ID of the version or marker that w has added, or zero if the write has returned none.
func (c versionClient) addVersion(w write) (object.Version, error) {
	entry, inline, err := c.uploadContent(context.Background(), w)
	if err != nil {
		return object.Version{}, err
	}
	start := time.Now()
	entry.Key = w.key
	result, err := c.dispatcher.Write(context.Background(), c.bucket, &entry, inline, w.getOptions())
	added := history.SeenVersion{ID: result.VersionState.ID, IsNull: result.VersionState.IsNull}
	if w.content != nil {
		if added.Value = w.content.value; err == nil && added.ID.IsZero() && result.OverwrittenWriterID == 0 {
			added.ID, added.IsNull = result.Version, true
		}
	}
	c.recordWrite(history.VersionAdd, w.key, added, start, err)
	return added.ID, err
}

// completeVersion is addVersion for a multipart upload. The client must be a peer.
func (c versionClient) completeVersion(started *upload) (object.Version, error) {
	start := time.Now()
	result, err := c.newUploadService().Complete(context.Background(), started.name, started.references, multipart.CompleteOptions{Write: started.write.getOptions()})
	c.recordWrite(history.VersionAdd, started.name.Key, history.SeenVersion{ID: result.VersionState.ID, IsNull: result.VersionState.IsNull,
		Value: started.write.content.value}, start, err)
	return result.VersionState.ID, err
}

func (c versionClient) removeVersion(key string, id object.Version) error {
	start := time.Now()
	err := c.dispatcher.RemoveVersion(context.Background(), c.bucket, key, object.FormatVersionID(key, id))
	c.recordWrite(history.VersionRemove, key, history.SeenVersion{ID: id}, start, err)
	return err
}

func (c versionClient) tagVersion(key string, id object.Version, tags string) error {
	start := time.Now()
	_, err := c.dispatcher.TagVersion(context.Background(), c.bucket, key, wire.VersionSelector{ID: id}, tags, nil)
	c.recordWrite(history.VersionTag, key, history.SeenVersion{ID: id, Tags: tags}, start, err)
	return err
}

// describeVersion also returns the content of the version, which is nil for a delete marker.
func (c versionClient) describeVersion(key string, md5 [16]byte, state *object.VersionState) (history.SeenVersion, *content) {
	seen := history.SeenVersion{ID: state.ID, IsNull: state.IsNull}
	if state.IsMarker {
		return seen, nil
	}
	found := c.cluster.contents.findContent(&object.Entry{Key: key, MD5: md5})
	if found == nil {
		c.cluster.monitor.reportViolation("version %s of key %q has a body that no client has written", state.ID, key)
		return seen, nil
	}
	seen.Value = found.value
	return seen, found
}

// readVersion checks every byte. It returns the zero version and no error if there is none.
func (c versionClient) readVersion(key string, selector wire.VersionSelector) (seen history.SeenVersion, err error) {
	start, read := time.Now(), history.VersionOperation{Kind: history.VersionRead, Key: key, Oldest: selector.ID, Newest: selector.ID, IsNullOnly: selector.IsNull}
	if selector.ID.IsZero() {
		read.Newest = object.MaxVersion
	}
	found, err := c.dispatcher.GetVersion(context.Background(), c.bucket, key, selector, dispatch.GetOptions{})
	if wire.GetCode(err) == wire.CodeNotFound {
		c.recordOperation(read, start, nil)
		return seen, nil
	} else if err != nil {
		return seen, err
	}
	seen, expected := c.describeVersion(key, found.Entry.MD5, new(found.Entry.GetVersionState()))
	seen.Tags, seen.HasTags = found.Entry.GetAttribute(object.TagsAttribute), true
	if read.Versions = []history.SeenVersion{seen}; selector.ID.IsZero() {
		read.Oldest = seen.ID
	}
	if c.recordOperation(read, start, nil); expected == nil {
		return seen, nil
	}
	reader := c.dispatcher.OpenBody(context.Background(), found, object.Range{})
	defer reader.Close()
	body, err := io.ReadAll(reader)
	if !bytes.HasPrefix(expected.body, body) || err == nil && len(body) != len(expected.body) {
		c.cluster.monitor.reportViolation("%s received wrong bytes for version %s of key %q", c.name, seen.ID, key)
	}
	return seen, err
}

// listVersions returns the versions of those of keys that the listing covers, over all its pages.
func (c versionClient) listVersions(keys []string, options dispatch.ListOptions) (map[string][]history.SeenVersion, error) {
	return c.listVersionsSince(time.Now(), keys, options)
}

// listVersionsSince is listVersions for a listing that must show only the writes that were acknowledged before start.
func (c versionClient) listVersionsSince(start time.Time, keys []string, options dispatch.ListOptions) (map[string][]history.SeenVersion, error) {
	byKey, lastKey := map[string][]history.SeenVersion{}, options.StartAfter
	request, prefixes := wire.ListRequest{Prefix: options.Prefix, Delimiter: options.Delimiter}, map[string]bool{}
	for item, err := range c.dispatcher.IterateVersions(context.Background(), c.bucket, options) {
		if err != nil {
			return nil, err
		}
		_, isGrouped := request.GetCommonPrefix(item.Key)
		if item.Key < lastKey || prefixes[item.Key] || isGrouped != item.IsPrefix || item.Key != lastKey && !item.IsPrefix && !item.IsLatest {
			c.cluster.monitor.reportViolation("the listing %+v of versions has %+v after key %q", options, item, lastKey)
		}
		if lastKey, prefixes[item.Key] = item.Key, item.IsPrefix; !item.IsPrefix {
			seen, _ := c.describeVersion(item.Key, item.MD5, item.VersionState)
			byKey[item.Key] = append(byKey[item.Key], seen)
		}
	}
	for _, key := range slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, options.Prefix) }) {
		if prefix, _ := request.GetCommonPrefix(key); !prefixes[prefix] {
			c.recordOperation(history.VersionOperation{Kind: history.VersionRead, Key: key, Versions: byKey[key], Newest: object.MaxVersion}, start, nil)
		}
	}
	return byKey, nil
}

// readAllVersions lists the versions of keys, and reads each in full.
func (c versionClient) readAllVersions(keys []string) (map[string][]history.SeenVersion, error) {
	byKey, err := c.listVersions(keys, dispatch.ListOptions{})
	for key, versions := range byKey {
		for _, version := range versions {
			if _, err := c.readVersion(key, wire.VersionSelector{ID: version.ID}); err != nil {
				return nil, err
			}
		}
	}
	return byKey, err
}
