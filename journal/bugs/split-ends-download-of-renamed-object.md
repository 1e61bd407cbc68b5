# A split ended the download of a renamed object

Found by an independent model-run test of the S3 API.

**Symptom.** An object was copied and deleted during its download, and the bucket then split between the two keys. The connection
closed after 2.3 of 25 MB, although a download has 5 minutes after a delete.

**Cause.** The copy shared the blob, so the blob stayed pinned and had no deadline, while the download asked for its chunks under the
deleted key. If that key went to the child, the split did not copy the blob. If the copy's key went, the parent released the blob at once.

**Fix.** A blob records until when downloads of a replaced object may need it, even while other entries pin it. Until then a
split copies it, and a release does not remove it. The expiry clock runs for that time.
A fetched entry carries the rest of that time, so a new source learns it although it has never held the replaced object.

**Cost.** A split also copies the blobs of objects renamed in the last 5 minutes, and an index row has 8 more bytes per blob.
A fetch of a chunked entry reads the rows of its blobs.

**Tests.** `TestSplitDoesNotEndDownloadOfRenamedObject` in `internal/testing/simulation`, and `blob_download_test.go` in `internal/storage`.
`TestMovesAndSplitDoNotEndDownloadOfRenamedObject` covers new sources.
