# A machine that was restored with its memory lost writes without notice

Found by an independent model-run test of the storage engine.

**How it showed.** A source was restored together with its mark while a second one was down. Objects that the third had missed returned 404, and no node logged a warning.

**Cause.** The mark proved the disk current, so the node kept its incarnation and voted. A first attempt stopped it when a peer showed a feed position beyond its
log. That failed, because the node assigns the lost positions again as soon as it imports.

**Fix.** Peers hold [checkpoints](../docs/architecture.md#snapshots-with-memory) that advance only with their own answers, so the evidence survives new writes, restarts of the
process and lost replies. The node exits with an error that names the witness, and starts again as a lost disk. A returning source keeps its writes and supplies them.
An object that got two contents under one version meanwhile is written again. The original case now returns 503 until the second source is back.

**Why no intact node stops.** Each checkpoint is durable before it is sent, and a disk that keeps its incarnation has all that was durable. So every checkpoint of that
incarnation is the offered one, or not above the last returned one, in any order of messages. The simulation reports a detection without a restore as a violation.

**Cost.** Two requests a second per node, each with up to three small commits while the feeds change. One more round trip per peer before restarted sources
resume, or 0.5 s if no other source answers. A cluster whose machines are all restored from snapshots of different instants may now wait for `force-recover`.

**Tests.** `internal/simulation/memory_snapshot_test.go`. They restore the disk and the mark; none resumes a process image.

## Further cases

An independent model-run test of the fix found both. Each test failed without its fix.

| case | cause | fix | test |
|---|---|---|---|
| After a reboot between snapshot and restore, the node voted beside its witnesses. | A checkpoint of the new incarnation replaced the evidence. | Witnesses keep and return the checkpoints of 16 earlier incarnations. | `TestWitnessesProveRestoredMarkAfterReboot` |
| Forks with equal bodies stayed. | Rows have no metadata. | The repair also compares modification times. | `TestForkWithEqualBodiesConverges` |

The repair runs only on a node that has detected its restore.

## What remains

**No fix exists without a witness** (`TestSourceWithRestoredMarkDoesNotVoteWithoutWitness`, an expected failure). Take two runs. In one, B fails and A pauses at the instant
of the snapshot. In the other, A and B first acknowledge a write while their messages to all others are lost; B then fails, and A is restored. Every running node has
the same memory and disk in both. In the first, A and C are a connected quorum and must serve. So they serve in the second, without the write.

**Undone writes with a higher version replace a later write** (`TestWriteAfterRestoredMarkOutlastsTwoUndoneWrites` and
`TestWriteAfterRestoredMarkOutlastsImportBeforeDetection`, expected failures).

One attempt failed, and was reverted (`991948f`). It took a higher version with an earlier time for an undone write, and wrote the restored node's entry over it.
An independent model-run test of that repair set the restored node's clock 60 s ahead. A put and a delete that the two intact sources acknowledged after the
node's exit then had earlier times too, and the repair undid both in 3 of 3 runs. Times cannot tell an undone write from its successor.
`TestForkRepairKeepsLaterWriteDespiteClockSkew` covers that case.

These have had no attempt:

- A process image that resumes votes until its next exchange with a witness, which is 0.5 s if all answer. A witness's checkpoint is also up to one turn through its peers old.
  To close both, every vote would have to carry a checkpoint.
- Only the restored disk starts the repair. If it is wiped or replaced, or rebooted before the detection, the copies stay different and a move
  of the bucket waits (`TestForkConvergesWithoutRestoredDisk`, an expected failure). The peers would need a notice of the detection: an outdated request
  looks like a proof to a witness. They could then choose a content only by clocks, and that of a resumed machine may be behind.
- Forked configs and hidden entries are not repaired.
