# Two restored disks lost writes without notice

Found by an independent model-run test of the storage engine.

**How it showed.** Two sources were restored from backups and rebooted. Five objects that the third had missed returned 404, and the health
was `ok`.

**Cause.** Both disks counted as unproven, although the third source held cursors beyond the ends of their incarnations.

**Fix.** Such a cursor now proves the restore. A source checks the cursor of every feed request, and the members of a recovery quorum
exchange their cursors before it counts. Two restored sources then count as lost, and the bucket waits for `force-recover`. Two cases
remain. If no peer has read either feed since the backups, all disks are in the states that an earlier power cut would have left, so no rule
can wait for one and not for the other. A machine that is restored together with its mark has [its own entry](machine-restored-with-memory.md).

**A second cause,** found by a review and shown in the simulation: cursors are saved every 10 s, so a power cut of the third source erased
the evidence. Each node now stores the highest feed position of each peer as soon as an announcement or a page shows it. Positions are per
node, so a change in any shared bucket is evidence for all. A nearly full disk relies on its cursors alone.

**Cost.** A record of under 200 bytes for each announcement or page that shows a higher position; it joins the next commit. Three more requests for each source that recovers after a power cut. With two restored disks, every bucket that they share waits,
even one that has lost nothing.

**Tests.** `TestTwoRestoredDisksBlockBucket` and `TestWitnessOfTwoRestoredDisksSurvivesPowerCut`. `TestTwoRestoredDisksWithoutWitnessBlockBucket` is an expected failure.

## A second reboot hid the restore

Found by an independent model-run test of restores and restarts.

**How it showed.** One of two restored nodes rebooted again before it had recovered. Acknowledged objects returned 404, and a system bucket that
waited for `force-recover` recovered by itself without an acknowledged bucket.

**Cause.** A recovering source counted as restored only under the first incarnation after the restore. Separately, eight more reboots of a peer
displaced its stored feed position.

**Fix.** A replica stores the incarnation that its source had before it began to recover, and compares that one with the restore. A node keeps a peer's
older positions until the peer has recovered in every shared bucket. A source that stays recovering for longer than its lineage of 1,024 incarnations counts as restored.

**Cost.** One more field in each replica's record. Records without it still decode (`TestStateWithoutSettledIncarnationDecodes`).

**Tests.** `TestRestoredSystemDisksStayBlockedAfterReboots`, `TestRestoredDisksBlockBucketAfterReboots` and, against false waits,
`TestRecoveredRestoresDoNotBlockBucketAfterPowerCuts`.

## An upgrade during the recovery hid the restore

Found by a review, and reproduced by `TestRestoreIsKnownAfterUpgradeDuringRecovery` in `internal/quorum/replica`.

**Cause.** A record of an earlier release lacks the incarnation from before the recovery, so the next reboot hid the restore as above.

**Fix.** A start takes that incarnation from the source's config history. That costs one scan of the history for each such source.

## Only nodes outside the bucket had the evidence

Found by a review of the argument above, and reproduced by `TestNodesOutsideBucketProveTwoRestoredDisks`.

**How it showed.** The third source was down from the backups until the restore. A read returned the overwritten object, although running nodes held later checkpoints of both disks.

**Cause.** A checkpoint counted only within its own incarnation.

**Fix.** A checkpoint beyond the end of an earlier incarnation proves a restore, as a cursor does. Before its first recovery quorum, a process asks up to eight witnesses.
The argument still holds if no witness with a later checkpoint answers: a bucket must recover from a power cut with its three nodes alone.

**Cost.** Up to eight exchanges per process. A silent witness delays the first recovery after a power cut by 0.5 s for each member of the quorum.
