# Deletes of versions use up the reserve, and all deletes then fail

**Open.** An independent test found it. [`durability/version-deletes-block-all-deletes`](../../test/knownissues/testdata/durability/version-deletes-block-all-deletes/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** outage, broken promise.

**Trigger:** no fault. The disks are full of uploads. In a bucket with versioning, a client deletes current versions by their IDs, and the versions below them are larger inline objects.

**Expected:** the deletes succeed or are refused, and other deletes and reads go on. **Got:** the live bytes grow from 46 to 58 MiB on disks of 64 MiB. Then every delete gets 507, also in a bucket without versioning, and compaction has nothing to reclaim. Up to 80 of the deletes get 500, and leave their values on too few sources. In 3 of the 5 runs, GETs of such keys and every listing of the bucket then got 503, although all nodes ran. A restart of the nodes divides the remaining space anew, which lets deletes pass again.

**Repeats:** 5 of 5 runs. With fewer versions and no retries, a small remainder sometimes lets one other delete pass, which ends the state. `run control` deletes the noncurrent versions first, and passes.

**Cause:** the head that promotes the previous version carries a second copy of its body, up to 256 KiB (`internal/quorum/archive/change.go:58`). It has `IsRemoval` (`internal/model/object/version_state.go:119`), so `internal/transport/wire/write_kind.go:27` classifies it as a tombstone, and it gets `ClassDelete` (`internal/quorum/replica/space.go:106`, and `classifyOperation` in `internal/storage/space.go`). That class assumes that a write frees more than it takes. The write-back that a read then needs has the lower `ClassQuorum`, and is refused.

**Fix:** grant `ClassDelete` only to a head whose body is no larger than the one that it replaces, and refuse any other before it is offered. Better, let the head refer to the archive row's body.

**Same mistake (reasoned):** the delete of a noncurrent version, as by `noncurrent_days`, writes the current body again (`change.go:49`). On a large disk, the reserve is far less than the 3% of garbage from which a segment is compacted (`internal/storage/compaction.go`, `liveFractionLimitFull`). So such deletes of scattered keys use it up before any space returns.
