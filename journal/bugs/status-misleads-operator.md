# The status showed `ok` beside lost data, and advised a lossy command

**Found by** independent model-run tests of the storage engine and of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A bucket was `ok` although no copy could read one of its objects. | Load reports said nothing of damage. | A copy whose repair has failed in the last 30 s, and not succeeded since, degrades its bucket. | `TestObjectThatNoCopyCanReadDegradesItsBucket` |
| With two of its three copies intact and all sources up, the status advised `force-recover _system`. | It offered `confirm-disk` only while a source was down. | It offers that whenever a majority is intact. | `TestSystemBucketWithOneLostDiskNeedsNoForcedRecovery` |

**Cost.** A degraded partition neither splits by itself nor takes part in a rebalance, until the damaged key is written again or deleted.
An independent model-run test of the fix saw that state last for 328 s after a chunked object was deleted, until its chunk expired.
A chunk that no entry refers to [no longer counts](damaged-object-stalls-sync.md).
Damage that no read and no scrub has met yet remains unknown.
