# A child that a forced recovery has overridden kept serving

Fixed, with the exceptions below. Found by an independent model-run test of backups and forced recovery.

**How it showed.** A bucket and the system bucket were forced from a backup that precedes a split, while the child's three nodes were stopped.
After those had started, Go clients that had cached the child's config kept using it. 20 of 20 acknowledged puts got 404 on all gateways, and reads returned overwritten values.

**Cause.** The forced config removed the child only from the partition maps. A source admitted a request by the configs of the child's own ID, of which none was newer.

**Fix.** Both admission paths of the frontend call `Directory.FindOverridingConfig`, and a request for an overridden child is redirected with that config.
This also stops the child of a [replaced branch](bug-restored-machine-forks-bucket.md) from serving clients.

**Why it keeps the rules.** A partition keeps its start, and its first version exceeds every version under which an ancestor covered that start (R14, R16).
So without a forced recovery or a fork, no other partition covers it under a higher version, however far a node's copy lags. The check stores and discards nothing.

**Cost.** One lookup in the node's partition map, under a read lock, for each request to a child. Not measured.

**Tests.** `TestOverriddenChildRedirectsClients` and `TestOverriddenChildOfReplacedBranchRedirectsClients`.

## What remains

These have had no attempt:

- Sources that restart confirm the child's config to each other, and serve until their copies of the directory have the forced config
  (`TestOverriddenChildWithoutDirectoryLosesNoWrite`, an expected failure). Waiting for the directory would stop every legitimate child that restarts while the system bucket is down.
- The child's earlier writes are not merged into the recovered bucket (`TestOverriddenChildKeepsEarlierWritesReadable`, an expected failure).
  Its sources keep the rows and still count as voters (`TestChildOfReplacedBranchStopsVoting`, an expected failure).
