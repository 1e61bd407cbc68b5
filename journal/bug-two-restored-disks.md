# Two restored disks lost writes without notice

Found by an independent model-run test of the storage engine.

**How it showed.** Two sources were restored from backups and rebooted. Five objects that the third had missed returned 404, and the health
was `ok`.

**Cause.** Both disks counted as unproven, although the third source held cursors beyond the ends of their incarnations.

**Fix.** Such a cursor now proves the restore. A source checks the cursor of every feed request, and the members of a recovery quorum
exchange their cursors before it counts. Two restored sources then count as lost, and the bucket waits for `force-recover`. Two cases
remain, because no reachable node has evidence in time: no peer has read either feed since the backups, or a machine is restored together
with its memory and votes before a peer reads its feed.

**Cost.** Three more requests for each source that recovers after a power cut. With two restored disks, every bucket that they share waits,
even one that has lost nothing.

**Tests.** `TestTwoRestoredDisksBlockBucket`.
