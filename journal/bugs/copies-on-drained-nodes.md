# Buckets were created on drained and removed nodes

Found by independent model-run tests of the operator's commands.

**How it showed.** Buckets that were created just after `node remove`, or through a gateway that had been paused, had sources on
the removed nodes. When the operator destroyed those nodes, acknowledged objects were lost. After two disks had been replaced,
5 to 13 of 64 new buckets named both old incarnations and never served.

**Cause.** A creation took the nodes' records from the gateway's copy of the directory. A drain of an empty node ended at once.
A paused placer could start a move or a split onto a released node in the same way.

**Fix.** A fresh read alone leaves a window, because the pause can follow it. A check after the write comes too late, because the
bucket is then visible. So a creation reads the name, records an intent, reads the nodes' records from a quorum, and writes the
name conditionally. A drain writes the node's record, and then rewrites each name with an open intent, which makes that write
fail or completes it. `node remove` of a stopped node goes through a drain too. The creation also asks the nodes for their
incarnations, and chooses other nodes unless a majority answers.

Before a pending source becomes a voter, the proposer records the config and then reads the destinations' records. It aborts the
move or the split if one is draining or removed.

**Cost.** A creation takes one more write and three more reads of the directory, and a round trip to its nodes. Each name keeps an
intent in every node's copy. A creation on named nodes is refused if two of them are down. None of this was timed.

**Moves without the system bucket.** These relied on the destination's own copy, so a destination that had missed its drain could complete
a move from a paused placer. A group of nodes that is cut off cannot tell that case from an outage of the system bucket, so every move
now stays pending until the system bucket has confirmed its destination. The cost is that no move switches during such an outage.
The pending copy is filled meanwhile, and a move that was confirmed earlier commits.

**Forced recoveries.** A rebuild has no pending step. The command now reads its destinations' records. For a command that pauses after
that read, the commit repeats the check and waits until the placer has replaced the drained node. Until then that node receives data,
but the survivor is in every quorum, so no write depends on it.

**A review of that change** found two faults.

- A rebuild checked its destinations only at its end, so an outage of the system bucket, or a drain that was scheduled meanwhile, left the survivor
  in every quorum. It now checks at its start, and one success suffices (`TestRebuildCommitsAfterLaterFault`).
- The proposer did not record a config that its copy of the directory held. That copy can have it from a single source, which the drain's
  quorum may omit. It now always records it (`TestMoveSwitchesOnlyOnceQuorumHasRecordedIt`), at one more write of the directory per move.

An independent model-run test then drained the survivor and a destination during a rebuild, which never ended: the placer considered only the
survivor, which cannot leave before the commit. It now replaces the destination first (`TestRebuildEndsWhileSurvivorAndDestinationDrain`).

No promise says that a move switches while the system bucket is down, and one says that a drained node can be destroyed.

**Tests.** `drained_node_test.go` and `removed_source_test.go` in `internal/testing/simulation`, and the seeds with `-drains`. Without the check of
the destinations, 3 of the first 100 seeds failed.
