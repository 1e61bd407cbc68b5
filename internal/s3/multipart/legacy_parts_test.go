package multipart

import (
	"context"
	"crypto/md5"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// createLegacyUpload stores an open upload as disk format 1 did.
func (f *fixture) createLegacyUpload(key string, contents ...string) (upload *Upload, references []PartReference) {
	upload = &Upload{Name: Name{Bucket: testBucket, Key: key, ID: createID(time.Now())[:legacyIDLength]}}
	_, err := f.Dispatcher.Write(f.Context(), testBucket, &object.Entry{Key: "\xffu/" + key + "\x00" + upload.ID}, nil, dispatch.WriteOptions{})
	require.NoError(f, err)
	for index, content := range contents {
		extent, err := f.Dispatcher.UploadBlob(f.Context(), testBucket, key, strings.NewReader(content))
		require.NoError(f, err)
		entry := &object.Entry{Key: fmt.Sprintf("\xffp/%s/%05d", upload.ID, index+1), Size: extent.Size, MD5: md5.Sum([]byte(content)),
			Extents: []object.Extent{extent}, Attributes: []object.Attribute{{Name: "x-amz-checksum-crc32", Value: "AAAAAA=="}}}
		_, err = f.Dispatcher.Write(f.Context(), testBucket, entry, nil, dispatch.WriteOptions{})
		require.NoError(f, err)
		references = append(references, PartReference{Number: index + 1, MD5: entry.MD5})
	}
	return upload, references
}

func TestLegacyUploadCompletes(t *testing.T) {
	for _, steps := range []string{"", "sweep", "split", "sweep split", "split sweep"} {
		t.Run(steps, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				large := strings.Repeat("a", object.ChunkSize+1)
				upload, references := f.createLegacyUpload("x/key", large, "b", "")
				original, err := f.Dispatcher.Get(f.Context(), testBucket, formatPartKey(getLegacyPartPrefix(upload.ID), 1), dispatch.GetOptions{})
				require.NoError(f, err)
				time.Sleep(time.Minute)
				for step := range strings.FieldsSeq(steps) {
					if step == "split" {
						f.splitBucket("m")
						continue
					}
					f.createSweeper(f.Dispatcher, f.node.Store)(0)
					require.Zero(f, f.countEntries(object.LegacyPartPrefix))
				}
				parts, _, err := f.ListParts(f.Context(), upload, 0, MaxPartNumber)
				require.NoError(f, err)
				require.Len(f, parts, len(references))
				require.Equal(f, original.Entry.ModifiedAt, parts[0].ModifiedAt)
				require.Equal(f, original.Entry.Attributes, parts[0].Attributes)
				require.Equal(f, !strings.HasPrefix(steps, "split"), parts[0].Extent == original.Entry.Extents[0], "whether the blob is shared")

				time.Sleep(3 * object.BlobLifetime)
				_, err = f.Complete(f.Context(), upload.Name, references, CompleteOptions{})
				require.NoError(f, err)
				require.Equal(f, large+"b", f.readObject(upload.Key))
				require.Zero(f, f.countEntries(object.LegacyPartPrefix)+f.countEntries(upload.getPartPrefix()))
			})
		})
	}
}

// interruptedDispatcher calls interrupt once, between the token and the storing of the first part that it writes.
type interruptedDispatcher struct {
	Dispatcher
	interrupt func()
}

func (d *interruptedDispatcher) Write(ctx context.Context, bucket string, entry *object.Entry, inline []byte, options dispatch.WriteOptions) (dispatch.WriteResult, error) {
	if strings.HasPrefix(entry.Key, object.PartPrefix) {
		options.BeforeStore = func() error { d.interrupt(); return nil }
	}
	return d.Dispatcher.Write(ctx, bucket, entry, inline, options)
}

func (f *fixture) migrateWithInterruption(upload *Upload, interrupt func()) error {
	interrupted := Service{Dispatcher: &interruptedDispatcher{f.Dispatcher, sync.OnceFunc(interrupt)}}
	return interrupted.migrateParts(f.Context(), upload.Name)
}

func TestMigrationNeverRestoresReplacedPart(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		for _, isConcurrent := range []bool{false, true} {
			upload, references := f.createLegacyUpload(fmt.Sprint(isConcurrent), "old")
			replacePart := func() {
				var err error
				references[0], err = f.addPart(upload, 1, "new")
				require.NoError(f, err)
			}
			if isConcurrent {
				_ = f.migrateWithInterruption(upload, replacePart)
			} else {
				replacePart()
			}
			_, err := f.Complete(f.Context(), upload.Name, references, CompleteOptions{})
			require.NoError(f, err)
			require.Equal(f, "new", f.readObject(upload.Key))
		}
	})
}

func TestMigrationRacesWithOtherOperations(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		aborted, _ := f.createLegacyUpload("aborted", "a")
		_ = f.migrateWithInterruption(aborted, func() { require.NoError(f, f.Abort(f.Context(), aborted.Name)) })
		completed, references := f.createLegacyUpload("completed", "b")
		_ = f.migrateWithInterruption(completed, func() {
			_, err := f.Complete(f.Context(), completed.Name, references, CompleteOptions{})
			require.NoError(f, err)
		})
		orphaned, _ := f.createLegacyUpload("orphaned", "c")
		require.Error(f, f.createCrashingService(1).Abort(f.Context(), orphaned.Name))
		f.createSweeper(f.Dispatcher, f.node.Store)(0)
		require.Zero(f, f.countEntries(object.LegacyPartPrefix)+f.countEntries(object.PartPrefix))
		require.Equal(f, "b", f.readObject(completed.Key))

		moved, references := f.createLegacyUpload("x/moved", "d")
		_ = f.migrateWithInterruption(moved, func() { f.splitBucket("m") }) // Its outcome is unknown.
		_, err := f.Complete(f.Context(), moved.Name, references, CompleteOptions{})
		require.NoError(f, err)
		require.Equal(f, "d", f.readObject(moved.Key))
	})
}
