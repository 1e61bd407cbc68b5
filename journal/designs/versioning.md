# Versioning

## Problem

One wrong `rm --recursive` destroyed objects for good. Versions had to be as durable as any write, and buckets without them had to keep their speed and behaviour.

## Options

Only the chosen options were built. The others were rejected by argument.

| question | option | result |
|---|---|---|
| Where do old versions go? | All versions in the key's entry | Every read and write carries them all. |
| | Each source archives the entry that it replaces | Loses data. Two sources accept v2 and miss its notice; storing v3 drops that instance, so no copy ever archives v2. |
| | **The coordinator archives the base before the token** | One more round and fsync for an overwrite, none for a new key. |
| Which version has an archive row? | One fixed version | The first design. It cannot express a change of tags. |
| | **That of the head from which it was derived** | Equally deterministic, and later tags win. |
| Who builds the head that deletes a version? | The client, with a token | It would carry the promoted body twice, and could forge it. |
| | **The coordinator, in one request that may be repeated** | `null` must be resolved to an ID first, or a late duplicate would delete a later null version. |
| How is "overwritten" turned off? | A flag that clients test | Released clients would ignore it, and acknowledge unstored writes. |
| | **Tokens never have the confirmed-base bit** | Holds for every client. |
| What is "newer than the restore"? | A later `ModifiedAt` | A coordinator with a slow clock would lose a user's write. |
| | The head changed since the listing | A page is listed long after the start. |
| | **A state version (R17), stored in each head** | One config change per restore, and the number also resumes it. |
| Who finishes an interrupted delete? | A periodic sweeper | A scan of every bucket, for a rare event. |
| | **The retry, the key's next write, or a listing** | Answers never depend on it. A row keeps its space if none of these follows. |

The first design also had a list of removed IDs in the head. One write removes at most one version, and each token applies its base's pending change, so one ID suffices.

No cluster version guards the setting: version 4 is unreleased, and no node of an earlier one can join.

## Rule removal

| removed | failing test in `internal/testing/simulation` |
|---|---|
| A1: the state of an earlier client's token is derived again | `TestClientOfEarlierReleaseAddsVersions` |
| A2: the archive row | `TestSkippedVersionSurvivesTransfer`, and 13 others |
| A2: the pending change precedes the next token | `TestInterruptedDeleteOfVersionHolds` |
| A2: a tombstone has the highest version | `TestLateArchiveRowResurrectsNothing` |
| A3: reads apply a pending delete; pending tags | `TestInterruptedDeleteOfVersionHolds`; `TestTagsFollowTheirVersion` |
| A3: the space of deletes | `TestVersionsCanBeDeletedOnFullDisks` |
| A3: a restore skips later heads | `TestRestoreKeepsWriteThatFollowsItsListing` |
| A4 | `TestTokenFromBeforeEnablingWinsAfterItsBaseWasArchived` |
| A5 | `TestRacingWritesEachAddAVersion` |

The first 600 seeds with versions found one bug. A change of tags was stored, its repeated attempt found the version deleted, and the client reported a refusal.
Any failure after an attempt that may have run is now an unknown outcome: `TestRepeatedChangeOfTagsIsNotRefused`.

## A restore on more cores

One attempt gave no figure. `benchmarks/versioning --uploads 0 --size 1000` at `f6e6ff1c`, on 32 cores and ext4, was stopped after 190 s, before the writes, the deletes and the dry run had finished.
The VM's CPUs waited 1,117 s in all for a contended host. The only figure for a million keys remains that of `journal/measurements/operation-speed.md`.
