# Watching a bucket

## Problem

Applications polled listings to learn of uploads. They need every key's latest change through crashes, wipes, moves and splits, within 100 ms at 5,000 uploads
a second, and buckets without a watcher must not pay for it. A bucket has no leader and no common log: each source numbers its own changes, and has any write only with a probability of two thirds.

## Options

| option | result |
|---|---|
| An event log that each write appends to | Not built. It needs an order that the protocol does not have, adds a write to every upload, and needs a retention time. |
| A timestamp as the cursor | Wrong. A token dated 10:00 can be chosen at 10:05, when the cursor has passed 10:04. |
| Follow one source | Not built. A write that skipped this source arrives by anti-entropy, after 0.5 to 4 s. |
| A position in each source's feed, and rounds on a quorum | Chosen: R20. |

Each write is in three feeds, so the rows must be merged. A cache of recent events in the client cannot do that alone: a source that was down for an hour appends that hour's writes to its feed again.
The lookup that confirms a row also returns the entry's sequence on each source. If that is at or before the source's position, the version has been reported. This needs no state, and is exact
across restarts of the consumer. The client keeps 4,096 versions only for values that were reported while they were merely accepted.

A new source's feed repeats the whole bucket. The first plan was to persist the table of import origins. That table ignores imports of fewer than 8 rows, which is every batch of objects
above 64 KiB. So a running watch instead moves a source's position to its earlier head after a complete round, and a stopped one takes the cursors of a source that it knows. The table, still in
memory only, covers most of the remaining case: a consumer that was stopped during a whole split.

The cursor has a checksum and no MAC. A forged position only makes its holder miss events, because the sources do not take it as evidence of a restore.

Waiting inside the round's request would have raised the client's latency estimate of the node, triggered hedges and held an admission slot. So the wait is a request of its own, which carries no data.

## Webhooks

| question | options | choice |
|---|---|---|
| Queue | A spool of events on each node; the feed | The feed. A spool is filled on the write path, grows while a receiver is dead, and is lost with its disk. The price is that changes of one key merge. |
| Storage of the rules | The bucket's settings; the directory | The directory. Settings travel in every redirect and in every client's cache. The price is that a change needs the system bucket. |
| Worker | A lease in the cursor's entry; asking the other sources | Asking. A lease is a write every few seconds for each idle bucket. Two workers only repeat events, so nothing needs exclusion. |
| New rules | The running worker reads them; a new subscription | A new one. A worker learns of a change seconds late, and would by then have passed events that only the new rules select. |
| Lag | Time since the last complete round; age of the oldest pending event | The larger of both. The first alone restarts at zero when another node takes over, and a saved time is days old in an idle bucket. |

A save of the cursor is a change of the bucket, so it advances the cursor. Saving every new cursor would never end. A worker saves only after events or a change of sources.

## Each rule's test

Each rule was removed alone, and the simulation's tests of watches were run.

| removed | a test that fails |
|---|---|
| Sources list their accepted values | `TestWatchIsIncompleteUntilItReportsUncommittedValue` |
| A listed value above the agreed entry needs a read | the same |
| An event's entry is at a quorum | `TestWatchPassesNoEntryThatAReadWouldMiss`, and over 10 of the 24 fixed seeds |
| A position passes only confirmed rows | the same, and 3 seeds |
| A version behind any position is omitted | `TestWatchRepeatsNothingWhenLaggingSourceCatchesUp` |
| A position moves to the earlier head | `TestWatchSkipsBackfillOfPendingSource` |
| ... only after a complete round | `TestWatchSkipsNoBacklog` |
| ... only if the source holds nothing unconfirmed there | `TestWatchPassesNoEntryThatAReadWouldMiss` |
| A source passes on its cursors | `TestWatchTakesPositionOfNewSourceFromItsPeers` |
| ... only at the end of its feed | `TestWatchSkipsNoBacklog` |
| ... only if it is not of a split's child | `TestWatchTakesNoPositionFromChildOfRunningSplit` |
| A child inherits the positions from before the round | `TestWatchReportsWritesFromBeforeSplitInChild` |
| Imported rows are omitted | `TestStoppedWatchResumesAfterSplitWipeAndMoves` |
| A position belongs to one lineage of the disk | `TestWatchVoidsPositionOfWipedSource` |
| A new epoch voids the positions | `TestWatchReportsResetAfterForcedRecovery` |
| A change ends the waits | `TestIdleWatchIsWokenByWrite` |

The second round of a watch's start was not removed. Webhooks are tested on real processes only.

## Wrong guesses

- Every entry was assumed to be chosen by R7. An interrupted write of disk format 2 is on one source and in no list of accepted values, so a position passed it before it took effect. 11 of 61 seeds with `-legacy-bucket` failed.
- An empty batch within a second of the previous one was dropped. An idle consumer then kept a cursor from before a split for 5 s, and saw the child's keys again. Such a batch is now delayed.
- The simulation first recorded an event as a read that began with the run. The search for a linearization of one seed did not end within a minute. The read now begins at the last `CaughtUpAt`, which is stricter.

## Measurements

[The page](../measurements/watch-latency.md) has the method. The floor of the latency is half the round interval of 20 ms plus one round; with three fsyncs per write, five runs had a median of 11.6 ms and a p99 of 26 ms. In a sixth
run the host withheld 283 CPU seconds. The uploads' p99 was then 430 ms and the events' 200 ms, and the run without a watcher failed.

With one fsync per write, 5 of 18 runs with a consumer had an upload p99 of 20 to 63 ms instead of 8, and none of the 6 without one, which always ran first. Two of the five had a failing webhook, which
runs no rounds. On another VM, with the order reversed, none of 6 runs with a webhook and 12 without had such an outlier.
