# A child that a forced recovery has overridden kept serving

Fixed. Found by an independent model-run test of backups and forced recovery.

**How it showed.** A bucket and the system bucket were forced from a backup that precedes a split, while the child's three nodes were stopped.
After those had started, Go clients that had cached the child's config kept using it. 20 of 20 acknowledged puts got 404 on all gateways, and reads returned overwritten values.

**Cause.** The forced config removed the child only from the partition maps. A source admitted a request by the configs of the child's own ID, of which none was newer.

**Fix.** Both admission paths of the frontend call `Directory.FindOverridingConfig`, and a request for an overridden child is redirected with that config.
This also stops the child of a [replaced branch](restored-machine-forks-bucket.md) from serving clients.

**Why it keeps the rules.** A partition keeps its start, and its first version exceeds every version under which an ancestor covered that start (R14, R16).
So without a forced recovery or a fork, no other partition covers it under a higher version, however far a node's copy lags. The check stores and discards nothing.

**Cost.** One lookup in the node's partition map, under a read lock, for each request to a child. Not measured.

**Tests.** `TestOverriddenChildRedirectsClients` and `TestOverriddenChildOfReplacedBranchRedirectsClients`.

## The cause

The redirect left two cases: restarted sources confirmed the child's config to each other until they had the forced config, and the child's earlier writes were lost.
Both came from a forced recovery that did not know the child. It now [needs the directory, and an answer from every source](../designs/forced-recovery-ballot.md).
