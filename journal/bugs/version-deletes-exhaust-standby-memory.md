# Deleting old versions of one key takes a standby's node to gigabytes

Found by an independent model-run test of fbce5825: `limits/version-deletes-exhaust-standby-memory`. Deleting the oldest of a key's 30,000 versions, one at a time, took a standby's node to 2.1 GB.

**Cause.** Each delete is a new head, and each head had its own copy, so up to 1,024 ran for one key. Each listed all of the key's archive rows in both clusters into two maps.

**Fix.** A key has one attempt at a time. It copies the newest head, and serves every change that has waited for it. The rows are compared page by page, under a budget of the node.

**Cost.** A newer write of a key waits for the copy of an older one. A head that skips a delete still lists all rows of its key, so with many versions and a long round trip the lag grows while the deletes last. It also keeps the keys of the removed rows in memory.

**Tests.** `TestStandbyComparesRowsOfOneKeyOnceForManyDeletes`. `TestSkippedHeadComparesEveryPageOfRows` checks the paged comparison.
