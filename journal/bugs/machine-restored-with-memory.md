# A machine that was restored with its memory lost writes without notice

Found by an independent model-run test of the storage engine.

**How it showed.** A source was restored together with its mark while a second one was down. Objects that the third had missed returned 404, and no node logged a warning.

**Cause.** The mark proved the disk current, so the node kept its incarnation and voted. A first attempt stopped it when a peer showed a feed position beyond its
log. That failed, because the node assigns the lost positions again as soon as it imports.

**Fix.** Peers hold [checkpoints](../../docs/internals/rules.md#restarts) that advance only with their own answers, so the evidence survives new writes, restarts of the
process and lost replies. The node exits with an error that names the witness, and starts again as a lost disk. A returning source keeps its writes and supplies them.
An object that got two contents under one version meanwhile is written again. The original case now returns 503 until the second source is back.

**Why no intact node stops.** Each checkpoint is durable before it is sent, and a disk that keeps its incarnation has all that was durable. So every checkpoint of that
incarnation is the offered one, or not above the last returned one, in any order of messages. The simulation reports a detection without a restore as a violation.

**Cost.** Two requests a second per node, each with up to three small commits while the feeds change. One more round trip per peer before restarted sources
resume, or 0.5 s if no other source answers. A cluster whose machines are all restored from snapshots of different instants may now wait for `force-recover`.

**Tests.** `internal/testing/simulation/memory_snapshot_test.go`. They restore the disk and the mark; none resumes a process image.

## Further cases

An independent model-run test of the fix found both. Each test failed without its fix.

| case | cause | fix | test |
|---|---|---|---|
| After a reboot between snapshot and restore, the node voted beside its witnesses. | A checkpoint of the new incarnation replaced the evidence. | Witnesses keep and return the checkpoints of 16 earlier incarnations. | `TestWitnessesProveRestoredMarkAfterReboot` |
| Forks with equal bodies stayed. | Rows have no metadata. | The repair also compares modification times. | `TestForkWithEqualBodiesConverges` |

## Keys stayed forked without the restored disk

Found by the same test.

**How it showed.** The restored node was wiped, replaced, or rebooted before it met a witness. Sources then served different bodies for good, and a move waited.

**Cause.** Only a detection in the restored incarnation started the repair, which wrote that disk's content. Feeds and fingerprints carry only versions.

**Fix.** Any node can compare a partition's sources and repair a key, also a hidden one that R7 has written. A durable record requests the comparison.

| the restored node is | the comparison is run by |
|---|---|
| restarted after its exit | itself, also for the partitions that have left it |
| rebooted first | itself, once a witness contradicts the last checkpoint of an earlier incarnation |
| wiped | itself, as by every lost source after its refill |
| replaced, or its partition splits | the verification of R9 |
| moved while the witness is down | the witness, as by every source that has missed a whole move |

The repair is a conditional write on the forked version, so it replaces no later write, and concurrent repairs have one winner. It keeps a key's revocation, else the
content of a disk that is proven restored, else the later stored time. A wrong clock can thus select only the other write of that version. One of the two is lost, and is logged
as an error. The simulation reports such a repair without a restored mark as a violation.

**Cost.** One background scan of each source's index after a refill, a proven restore or a missed move. None after an ordinary reboot. One more field in each checkpoint record.

**Tests.** `internal/testing/simulation/fork_repair_test.go`, `TestForkConvergesWithoutRestoredDisk` and `TestSelectForkedContent`.

## Prevention replaced the repair

The repair left five cases without a fix: a node that met no witness, undone writes with a higher version, a resumed process that voted until its next checkpoint,
a restore shorter than one turn through the witnesses, and forked configs. One attempt (`991948f`) took a higher version with an earlier time for an undone write. With the restored
node's clock 60 s ahead it undid a put and a delete in 3 of 3 runs, and was reverted: times cannot tell an undone write from its successor.

A restored node now [does not vote](../../docs/internals/rules.md#restarts), so it forks nothing. The repair and its tests were deleted in `0f594cf`; the checkpoints stay.
