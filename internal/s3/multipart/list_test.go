package multipart

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

func (f *fixture) listUploadKeys(options ListOptions) (keys []string) {
	for isTruncated := true; isTruncated; {
		var names []Name
		var err error
		names, isTruncated, err = f.ListUploads(f.Context(), testBucket, options)
		require.NoError(f, err)
		for _, name := range names {
			keys, options.AfterKey, options.AfterID = append(keys, name.Key), name.Key, name.ID
		}
	}
	return keys
}

func TestListUploadsOrdersKeysWithNUL(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		keys := []string{"a", "a\x00", "a\x00\x00", "a\x00\x01", "a\x00b", "a\x01", "b\x00c"}
		for _, key := range slices.Backward(keys) {
			f.createUpload(key)
		}
		f.splitBucket("b")
		for _, limit := range []int{1, 100} {
			require.Equal(f, keys, f.listUploadKeys(ListOptions{Limit: limit}))
			for index, key := range keys[:len(keys)-1] {
				require.Equal(f, keys[index+1:], f.listUploadKeys(ListOptions{AfterKey: key, Limit: limit}), "after %q", key)
			}
			require.Equal(f, keys[1:5], f.listUploadKeys(ListOptions{Prefix: "a\x00", Limit: limit}))
			require.Equal(f, []string{"a", "a\x00", "a\x01", "b\x00"}, f.listUploadKeys(ListOptions{Delimiter: "\x00", Limit: limit}))
		}
		upload, parts := f.createUpload("b\x00d", "x")
		_, err := f.Complete(f.Context(), upload.Name, parts, blind)
		require.NoError(f, err)
		require.Equal(f, "x", f.readObject("b\x00d"))
	})
}

func TestUploadOfDiskFormat2KeepsItsHiddenKeys(t *testing.T) {
	name := Name{Bucket: testBucket, Key: "a\x00b", ID: "1800000000000000000000000000000302"}
	require.Equal(t, object.UploadPrefix+"a\x00b\x00"+name.ID, name.getRecordKey())
	parsed, isValid := parseHiddenKey(testBucket, formatPartKey(name.getPartPrefix(), 1))
	require.True(t, isValid)
	require.Equal(t, name, parsed)
}

func TestListUploadsDoesNotShowUploadWhoseInterruptedRequestWins(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		aborted, _ := f.createUpload("aborted", "a")
		require.ErrorIs(f, f.createAcceptingService(aborted).Abort(f.Context(), aborted.Name), errCrashed)
		completed, parts := f.createUpload("completed", "a")
		f.acceptBlindDecision(completed, parts[0])
		f.createUpload("open", "a")
		require.Equal(f, []string{"open"}, f.listUploadKeys(ListOptions{Limit: 10}))
		require.Equal(f, "a", f.readObject("completed"))
	})
}

func TestListUploadsWaitsOnceForManyInterruptedAborts(t *testing.T) {
	const uploadCount = 20
	runWithCluster(t, func(f *fixture) {
		for index := range uploadCount {
			upload, _ := f.createUpload(strconv.Itoa(index))
			_, err := f.rewriteOpenRecord(f.Context(), upload, object.FencedUploadMD5, false) // The Abort ends before its proposal.
			require.NoError(f, err)
		}
		startedAt := time.Now() // The clock is simulated.
		require.Len(f, f.listUploadKeys(ListOptions{Limit: 100}), uploadCount)
		require.Less(f, time.Since(startedAt), 2*proposalTimeout)
	})
}
