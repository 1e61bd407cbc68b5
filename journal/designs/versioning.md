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

`go run ./benchmarks/versioning --binary PATH --uploads 0 --size 1000 --restored-keys COUNT` ran on a 32-core AMD EPYC VM, which the three nodes and the client shared. Each figure is one run.
The rows before and after the changes come from different VMs and key counts, so they did not alternate.

| build | keys | workers | disk | restore | keys/s | dry run |
|---|---|---|---|---|---|---|
| `ad681f24` | 400,000 | 384 | ext4 | 37.9 s | 10,600 | 15.3 s |
| | 400,000 | 1,024 | ext4 | 38.5 s | 10,400 | 12.1 s |
| With both changes below | 300,000 | 384 | ext4; tmpfs | 20.6 s; 20.8 s | 14,500 | 5.9 s; 5.4 s |
| | 300,000 | 1,024 | ext4; tmpfs | 22.6 s; 20.3 s | 13,300; 14,800 | 6.2 s; 5.7 s |
| The same, as `89f8ebaa` | 1,000,000 | 384 | ext4 | **73.4 s** | 13,600 | 21.9 s |

- **Larger pages.** The listing is sequential. A page of 500 keys took a scan of heads and several of rows, whose limit grew from 16. It now has 2,500 keys, and its first scan of rows has the size that the heads predict.
  The dry run, which only this change affects, fell from 30-38 to 18-22 µs per key.
- **No index read under the append lock.** The source that a token's round had not asked read a cold key three times under that lock. An accept now loads it before. On three cores, the lock's share of all CPU time fell from 13.2% to 10.1%.
  The gain of each change on the restore itself was not measured.

More workers and a tmpfs gain nothing, and about half of the cores are idle. Most requests wait in `Store.Update`, and with 1,024 workers also for the append lock. So the limit is each store's one commit pipeline, through which
a key passes three rows: the marker's archive row, the accepted value and the entry. Which stage of it saturates is not known. A minute needs 16,700 keys/s.
