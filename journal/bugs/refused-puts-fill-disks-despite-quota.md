# Puts that a quota refuses fill the disks, and other buckets get 507

**Open.** An independent test found it. [`versioning/refused-puts-fill-disks-despite-quota`](../../test/knownissues/testdata/versioning/refused-puts-fill-disks-despite-quota/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- **Kind:** broken promise, and an outage of other buckets' uploads.
- **Trigger:** no fault. A bucket has less room under its quota than one clip needs. The command line, whose code path the Go client shares, keeps putting clips of 8 MiB. The disks have 256 MiB.
- **Expected:** each put is refused and leaves nothing, as through S3. **Got:** each is refused after all its chunks are stored, and those stay for 5 minutes. Both buckets are empty, every disk is full, and a PUT to the bucket without a quota gets 507 half a minute later. A client that goes on keeps it so.
- **Repeats:** 3 of 3 runs.
- **Control:** the same puts through S3, which releases the chunks.
- **Cause:** a chunk is refused only if not even one byte fits (`internal/quorum/coordinator/quota.go:58-63`). After the token's refusal, `client/write.go:81-84` and `internal/cli/object_put.go:86-89` return without a release of the blobs. The fix of `journal/bugs/refused-upload-keeps-chunks.md` covers only S3. A failed condition leaves its chunks in the same way.
- **Fix:** release the extents after a refusal, as `releaseIfRefused` does. Send the size, where it is known, with the first chunk's token.
