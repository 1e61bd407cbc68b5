# A second site, and imports

## Problem

A bucket had no copy outside its cluster, and no way in from another store without downtime. The copy must keep up over a round trip of 80 ms. A handover must lose nothing, refuse
requests for under 2 s, and never let both sides accept writes. The clusters share no secret and no Paxos.

## Options

| question | options | choice |
|---|---|---|
| Direction | The origin pushes; the standby pulls | Pull. The origin keeps no state and no credential, and the key that the standby holds can be limited to one bucket. A push needs a key that can write entries with chosen versions. |
| Writes in the standby | Ordinary puts; entries with their versions | With their versions. Two workers, retries and reordering then need no exclusion, and conditional writes and version IDs survive the handover. |
| Unit of the copy | A batch of keys for each partition; one request for each key | One for each key, 1,024 in flight. The dispatcher already routes and retries those through splits. Batches were not built. |
| Versions after a promotion | Raise the epoch and sync all copies; a higher upgrade base | The base. An epoch raises only `cas_count`, but a key that the standby has never seen takes the bucket's ID as `operation_id`, so a late copy could sort above a new write. A sync cannot reach a stopped source that holds such a copy. |
| The fence | Refuse writes; refuse reads too | Reads too. A read can complete a value that one source has accepted, after the last round. |
| Verification | Under the fence; before it | Before it. A listing of a large bucket takes minutes. The sources' fingerprints include hidden entries, so those of two clusters never match. |
| Unfinished multipart uploads | Copy records and parts; leave them | Left, and counted. A decided record holds a token for an instance of the origin. |
| A forced promotion's origin | Leave it; fence it when it returns | Fence it. Otherwise stale writers fork the bucket for good. |
| Who fetches a key for an import | Each coordinator; one source, by the key's hash | One source. Every slow read is hedged, so each object would be downloaded three times. |

## Each rule's test

Each rule was removed alone, and the scripted tests of two clusters were run.

| removed | a test that fails |
|---|---|
| The fence refuses reads | `TestFenceRefusesReadAfterFinalRound` |
| A put checks the role again | `TestTokenFromBeforeFenceStoresNothing` |
| A commit names its fence | `TestLateCommitDoesNotSucceedLaterFence` |
| A round under the fence | `TestHandoverCopiesWritesJustBeforeFence` |
| Every partition has the fence first | `TestHandoverWaitsForFenceOfEveryPartition` |
| The generation's upgrade base | `TestLateCopyReplacesNoWriteAfterForcedPromotion` |
| The origin ends an overdue fence | `TestOriginReopensIfStandbyIsCutOff` |
| A forced recovery of the standby restarts the copy | `TestForcedRecoveryOfStandbyRestartsCopy` |
| The standby archives the object that a copy replaces | `TestForcedPromotionKeepsVersionThatWasCurrent` |

300 seeds of `TestHandoverSeeds` and 200 of `TestImportSeeds` pass.

## Wrong guesses

- One bound of 64 MiB was to cover the reads from the origin and the writes to the standby. On a busy disk, the standby's sources refused those chunks as overload, and one run copied 15 MB/s of 40. The writes now have their own bound of 8 MiB.
  Its gain was not measured.
- The client's defaults were assumed to suit a bulk copy over 80 ms. The table has one run each, with 8 MB objects. A window that follows the transit time now replaces the pacing, and a chunk is hedged only after 5 s.

  | pacing for slow links | hedges | offered | copied | bytes on the link for each copied |
  |---|---|---|---|---|
  | on | on | 80 MB/s | 68 MB in 8 s | |
  | on | on | 40 MB/s | 175 MB in 7 s | 1.55 |
  | off | on | 40 MB/s | all 320 MB | 1.33 |
  | on | after 5 s | 80 MB/s | 126 MB in 8 s | 1.17 |
  | off | after 5 s | 80 MB/s | 549 MB in 8 s | 1.02 |

- Archive rows were to be copied like any entry. But a delete marker arrives at once, and the row of a large object much later, so a forced promotion lost a version that had been copied long before.
- A node waited for another's fetch with an ordinary peer request. That counted as silence, so the owner seemed unreachable, and the object was downloaded twice.
- SeaweedFS 4.18 ignores `partNumber` in a HEAD, and heeds it in a GET.

## Measurements

[The page](../measurements/standby-lag.md) has those of the replication. A verification alternates with catch-ups, so it is slow when the standby has little spare capacity.
An import of 6,007 objects with 303 MiB took 5.9 s from MinIO and 4.8 s from SeaweedFS, once each. The store and three nodes shared three cores and a tmpfs.
