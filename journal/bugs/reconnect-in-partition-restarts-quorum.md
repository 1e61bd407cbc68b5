# Two sources in a network partition restarted when their own link failed

- **Script:** `suspected/reconnect-in-partition-restarts-quorum`, from an independent test of fbce5825.
- **Symptom:** among 22 nodes, two sources that were cut off from all others lost their link for 5 s. Both restarted themselves, and their bucket stopped.
- **Cause:** they were not each other's heartbeat partners, so their new connection had no proof, and five failed rounds restarted them.
- **Fix:** the four nodes that share the most partitions with a node are among its partners. A node waits for silent partners until its sessions have ended. [The design](../designs/heartbeat-sessions.md#restarts-of-healthy-nodes) has the argument for safety.
- **Cost:** a node whose partners have all fallen silent for good restarts after 60 s instead of about 5 s. From ten nodes on, each node counts its shared partitions once a second.
- **Limit:** two sources that are not among each other's four still cannot reconnect in such a partition. They serve again without a restart if it ends within 60 s.
- **Tests:** `TestSourcesOfBucketAreHeartbeatPartners`, `TestPeersWithMostSharedPartitionsArePreferred`, `TestNodeWaitsForSilentPartners`.
- **Changed tests:** `TestRolledBackSourceServesNoRequest` and `TestRollbackBetweenPrepareAndAcceptChoosesNoLowerBallot` expected the restart beside silent partners within 15 s. They now allow the session timeout, and also require that the restored process never gets a peer connection.
