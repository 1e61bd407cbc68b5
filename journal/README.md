# Journal

The journal records why the design is what it is: the options that were tried, their numbers, and the wrong guesses. An entry
describes the build of its time. [The manual](../README.md) describes the current one.

## Designs

Each file records one decision.

- [A new cluster ID after a forced recovery of the system bucket](designs/cluster-id.md)
- [A new cluster ID after a forced recovery of the system bucket](designs/system-recovery-cluster-id.md)
- [A new incarnation at every start, and its cost](designs/incarnations.md)
- [A second site, and imports](designs/second-site.md)
- [A server's defence against a congested network](designs/network-congestion.md)
- [Abandoned commands, revocation and rights](designs/commands-and-rights.md)
- [Accepted values in memory](designs/accepted-values-in-memory.md)
- [Admission policy](designs/admission-policy.md)
- [Budgets for a node's standbys, imports and webhooks](designs/job-budgets.md)
- [Bulk clients on a saturated bucket](designs/bulk-clients.md)
- [Cells](designs/cells.md)
- [Changes of a selected version](designs/selected-versions.md)
- [Checking linearizability on hot keys](designs/history-checker.md)
- [Chunks on slow links](designs/slow-links.md)
- [Client promises that conflict](designs/conflicting-client-promises.md)
- [Conditional first writes after an upgrade](designs/conditional-first-writes.md)
- [Congestion control in the client](designs/client-congestion-control.md)
- [Connection fan-out: direct connections against forwarding](designs/connection-fan-out.md)
- [Dates and ages under wrong clocks](designs/cluster-time.md)
- [Detecting a copy that lags](designs/copy-lag.md)
- [Erasure with a deadline](designs/erasure.md)
- [Forced recoveries compete under one ballot](designs/forced-recovery-ballot.md)
- [Forks that an earlier build has left](designs/earlier-forks.md)
- [Full disks](designs/full-disks.md)
- [Heartbeat sessions](designs/heartbeat-sessions.md)
- [Hedges on busy machines](designs/busy-hosts.md)
- [Hot buckets: cache nodes](designs/hot-buckets.md)
- [How a restore knows that it has the versions of its time](designs/restore-history.md)
- [Large objects](designs/large-objects.md)
- [Lifecycle rules](designs/lifecycle.md)
- [Listings during an import](designs/listings-during-import.md)
- [Modification times](designs/modification-time.md)
- [Moves and refills under load](designs/move-under-load.md)
- [Multipart uploads in a handover](designs/uploads-in-handover.md)
- [Node addresses and cluster identity](designs/node-addresses.md)
- [Object ownership](designs/object-ownership.md)
- [One budget for background work](designs/background-budget.md)
- [One fsync for an ordered write](designs/one-fsync-writes.md)
- [Parallel reads](designs/parallel-reads.md)
- [Partitions](designs/partitions.md)
- [Peer health and hedges](designs/peer-health.md)
- [Placement: scatter width, the rebalance planner and load reports](designs/placement-scatter.md)
- [Quotas and the metrics of buckets](designs/quotas.md)
- [Ranges or hashes](designs/partitioning-scheme.md)
- [Replication protocol](designs/replication-protocol.md)
- [Rolling upgrades](designs/rolling-upgrades.md)
- [Rotating the cluster secret](designs/secret-rotation.md)
- [Several disks on one server](designs/several-disks.md)
- [Slow sources](designs/slow-sources.md)
- [Starting and filling a large cluster](designs/large-cluster-start.md)
- [Storage engine](designs/storage-engine.md)
- [Telling a copied data directory from the original](designs/copied-directories.md)
- [Telling a late S3 request from a wrong clock](designs/late-requests.md)
- [Temporary credentials and public objects](designs/temporary-credentials.md)
- [The S3 gateway](designs/s3-gateway.md)
- [The load generator](designs/load-generator.md)
- [The packets of an operation](designs/packets-per-operation.md)
- [The peer exchange](designs/peer-exchange.md)
- [The read confirmation](designs/read-confirmation.md)
- [The redirect of a browser's overwrite](designs/browser-redirect.md)
- [The server process: collector settings, the mark's location, console sessions](designs/server-process.md)
- [The tail with two copies left](designs/two-copies.md)
- [The write token](designs/write-token.md)
- [Transport](designs/transport.md)
- [Unreferenced chunks](designs/unreferenced-chunks.md)
- [Versioning](designs/versioning.md)
- [Watching a bucket](designs/change-feed.md)
- [What temporary credentials learn about other keys](designs/prefix-view.md)
- [When to split, where, and onto which nodes](designs/split-policy.md)

## Measurements

These files record runs, profiles and test campaigns.

- [All nodes restart at once](measurements/mass-restart.md)
- [Background work beside requests](measurements/background-work.md)
- [Benchmarks of the storage engine](measurements/storage-benchmarks.md)
- [CPU time of large objects](measurements/large-object-cpu.md)
- [Cluster size: what grows with the number of nodes](measurements/cluster-size.md)
- [Credits and rounds](measurements/credits-and-rounds.md)
- [Earlier runs on one machine](measurements/earlier-single-machine-runs.md)
- [Fault simulation](measurements/fault-simulation.md)
- [Fault tests that had been loosened](measurements/loosened-tests.md)
- [Lag and handover of a standby](measurements/standby-lag.md)
- [Latency beside a slow source](measurements/slow-source-latency.md)
- [Latency of watches and webhooks](measurements/watch-latency.md)
- [Many buckets and many partitions](measurements/many-buckets.md)
- [Overload](measurements/overload.md)
- [Pacing on real machines](measurements/pacing-on-real-machines.md)
- [Packets and peers with cells](measurements/cell-traffic.md)
- [Plain GETs, from `3f307f1` to `fbce5825`](measurements/plain-get-rate.md)
- [Promise check](measurements/promise-check.md)
- [Removing each rule against the known losses](measurements/rule-removal-known-losses.md)
- [Removing each rule](measurements/rule-removal.md)
- [Restarts of a cluster and of a zone](measurements/restart-times.md)
- [Retry storms, reconnects and viral keys](measurements/storms.md)
- [Runs of earlier builds on real machines](measurements/earlier-real-machine-runs.md)
- [S3 compatibility](measurements/s3-compatibility.md)
- [Speed of each operation](measurements/operation-speed.md)
- [Stalls during events, in simulated time](measurements/event-stalls.md)
- [The duration of CI](measurements/parallel-ci.md)
- [The fault-free tail on one-core machines](measurements/tail-latency.md)
- [The hot path](measurements/hot-path.md)
- [The main job on 18 servers, against fbce5825](measurements/main-job-18-servers.md)
- [The main job on 450 servers](measurements/full-size.md)
- [The main job on real machines](measurements/real-machines.md)
- [What the fixes of cluster version 5 cost the plain paths](measurements/cost-of-version-5-fixes.md)
- [Where the main job's time goes](measurements/time-table.md)

## Bugs

[bugs/](bugs) has one file for each bug, named after its symptom, with the cause, the fix and the test.
