# Returning to an earlier mark directory made intact disks lost

Found by an independent model-run test of the storage engine.

**How it showed.** Nodes ran with `--mark-dir none`, and then restarted together with the earlier setting. Every bucket needed
`force-recover`.

**Cause.** The old mark named an earlier incarnation, and any other incarnation counted as a contradiction.

**Fix.** The identity records the log position at which each incarnation ended. A disk that continues the marked incarnation past the mark
is unproven, not lost.

**Cost.** None.

**Tests.** `TestMarkOfEarlierIncarnationContradictsOnlyRestoredDisk`.
