package storage

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

var shouldWriteGolden = flag.Bool("write-golden", false, "create the golden directory of a new format version")

const (
	goldenDirectory    = "testdata/format-1"
	goldenExpectedFile = "testdata/format-1.txt"
)

func buildGoldenEntry() (*object.Entry, []byte) {
	body := generateBody(1, blockSize+1)
	entry := buildEntry("every field", 1, body)
	entry.Version.OperationID, entry.Version.CASCount, entry.PartCount, entry.ModifiedAt, entry.WriterID = 2, 3, 4, 5, 6
	entry.Attributes = []object.Attribute{{Name: "content-type", Value: "video/mp4"}}
	return entry, body
}

func writeGoldenDirectory(t *testing.T) {
	require.NoDirExists(t, goldenDirectory, "a released format must never be regenerated")
	r := newModelRun(t, 1)
	r.closeStore()
	options := r.options
	options.Directory = goldenDirectory
	var err error
	r.Store, err = Open(options)
	require.NoError(t, err)
	r.commitRandomUpdates(30)
	require.NoError(t, r.Compact(t.Context()))
	entry, body := buildGoldenEntry()
	require.NoError(t, errors.Join(putEntry(r.Store, testSource, entry, body), r.Close()))
	require.NoError(t, os.WriteFile(goldenExpectedFile, []byte(strings.Join(describeModel(r.model), "\n")), 0o644))
}

func TestGoldenDirectoryOpens(t *testing.T) {
	if *shouldWriteGolden {
		writeGoldenDirectory(t)
	}
	expected, err := os.ReadFile(goldenExpectedFile)
	require.NoError(t, err)
	var summaries []Summary
	for _, shouldRebuild := range []bool{false, true} {
		directory := filepath.Join(t.TempDir(), "data")
		require.NoError(t, os.CopyFS(directory, os.DirFS(goldenDirectory)))
		store, err := Open(Options{Directory: directory, NodeID: "node-1", ShouldRebuildIndex: shouldRebuild, BlobLifetime: maxBlobLifetime})
		require.NoError(t, err)
		require.Equal(t, shouldRebuild, store.counters.hasReplayed)
		require.Len(t, store.GetIdentity().Lineage, 1)
		for _, name := range identityFileNames {
			saved, err := store.readIdentityFile(name)
			require.NoError(t, err)
			require.Equal(t, FormatVersion, saved.FormatVersion)
		}
		require.Equal(t, string(expected), strings.Join(describeStore(t, store), "\n"))
		expectedEntry, expectedBody := buildGoldenEntry()
		stored, body, err := store.ReadEntry(testSource, expectedEntry.Key, object.Range{Offset: -1})
		require.NoError(t, err)
		require.Equal(t, *expectedEntry, stored.Entry)
		require.Equal(t, expectedBody[blockSize:], body)
		summaries = append(summaries, store.GetSummary(1))
		require.NoError(t, store.Close())
	}
	require.Equal(t, summaries[0], summaries[1], "the fingerprint function is part of the format")
}

// FuzzDecodeOperations checks that whatever the metadata parser accepts is safe to index and to verify.
func FuzzDecodeOperations(f *testing.F) {
	entry, body := buildGoldenEntry()
	checksums := object.ResolveChecksums(body, nil).Prefixes
	f.Add((&operation{Kind: kindEntry, Entry: *entry, Data: checksums}).encode())
	f.Add((&operation{Kind: kindChunk, RemovalSegment: 1, Entry: object.Entry{Key: encodeChunkID(object.ChunkID{})}}).encode())
	f.Fuzz(func(t *testing.T, metadata []byte) {
		operations, err := decodeOperations(metadata)
		require.True(t, err == nil || operations == nil)
		for _, o := range operations {
			require.NotEmpty(t, buildRowKey(o))
			require.Equal(t, o.Source, describeDamage(o).Source)
			if size := o.getBodySize(); size > 0 {
				o.verifyBlocks(make([]byte, (size-1)%blockSize+1), (size-1)/blockSize*blockSize)
			}
			decoded, err := decodeOperation(o.encode())
			require.NoError(t, err)
			require.Equal(t, o.encode(), decoded.encode())
		}
	})
}
