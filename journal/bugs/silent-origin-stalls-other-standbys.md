# An outage of one origin delays the standbys of healthy origins by 30 s

Found by an independent model-run test of fbce5825: `connectors/silent-origin-stalls-other-standbys`. While one origin was silent with 1,000 thumbnails left to copy, the writes of healthy origins took 30 s to arrive.

**Cause.** A node's workers shared one FIFO semaphore of 64 MiB. One worker queued 1,024 keys there, each of which held its bytes for a timeout of 10 s. A versioned head held them through all retries of its rows.

**Fix.** In [the budgets of a node](../designs/job-budgets.md), one worker gets two thirds and one origin four fifths, and the worker that holds least goes first. An inline head releases its bytes between attempts.

**Cost.** A lone worker has 53 MiB in transit instead of 64.

**Tests.** `TestStalledStandbyDoesNotDelayOthers`, `TestStalledJobsLeaveUnitsForOthers`.
