# A survivor's backup undid the writes that followed a forced recovery

Found by an independent model-run test of upgrades.

**Symptom.** A bucket of 2fac5f8 was rebuilt from an empty survivor. One key was overwritten and one deleted. The survivor was then restored from an older backup, and both
keys returned to their old content. In any bucket, such a backup also revived the lost objects whose keys had not been written again.

**Cause.** The survivor keeps its source ID, so the backup's rows counted as its own. The epoch is the last field of the order, so timestamps sorted above it.

**Fix.** After a forced recovery, first writes take the [upgrade base](bug-late-node-undoes-writes-after-upgrade.md), so no lost write sorts above them.
A lost source that installs a later epoch also takes a new source ID, and refills. It keeps its rows unless the other voters are a quorum, because an operator may have restored
the backup for another forced recovery.

**Cost.** Such a source copies the whole bucket, and keeps the backup's rows for `discard_grace`.

**Open.** Lost objects whose keys were not written again still return if the other voters are no quorum at that start, or if the node restarts before it has proposed its incarnation.
A later renewal of the ID, which must precede every pull from that source, has not been tried.

**Tests.** `survivor_backup_test.go` in `internal/simulation`. `TestBackupOfSurvivorDoesNotReviveLostObjectBesideRebootedSource` is an expected failure.
