# Changes of settings stalled a transfer with a bandwidth limit

Found by an independent model-run test of moves and splits.

**How it showed.** With `--bandwidth 1MiB` and an ACL change every 0.4 s, a move, a split or a refill of 9 MB stopped after the limit's burst.
It ended 3 to 8 s after the last change. No data was lost.

| Cause | Fix |
|---|---|
| A batch waited for the limit, and then fetched under the version from before the wait. It was redirected (R3), and the retry waited again. So did each chunk of a split. | The retry keeps the reservation, unless a source has sent bytes. |
| Only an incoming source repeated a batch under a later version. A refill or anti-entropy dropped all waiting batches. | Every source repeats it, if the epoch, the sources, the step and the interval are the same. |
| A late move cancels its batches to extend its window. The limiter returns all tokens only of the latest reservation. | One batch holds a reservation at a time, and the others queue. |
| The extension was proposed as the successor of an outdated version. So the window stayed open, and the batches were cancelled every 2 s. | The task of the next version proposes it first. |

**Why the rules hold.** Each attempt fetches and stores under one version (R3), and each page is still read under the version of its sync (R8).
The evidence of R9 and R11 is unchanged.

**Cost.** The entries of a split whose chunks span a version are fetched twice.

**Limit.** A refill's last sync, which copies nothing, and its Paxos round must fit between two versions.

**Tests.** `TestLimitedTransferContinuesAcrossChangesOfSettings`, which also checks that the limit holds, and `TestWindowIsExtendedWhileSettingsChange`.
