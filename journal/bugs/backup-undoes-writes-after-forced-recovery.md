# A survivor's backup undid the writes that followed a forced recovery

Found by an independent model-run test of upgrades.

**Symptom.** A bucket of 2fac5f8 was rebuilt from an empty survivor. One key was overwritten and one deleted. The survivor was then restored from an older backup, and both
keys returned to their old content. In any bucket, such a backup also revived the lost objects whose keys had not been written again.

**Cause.** The survivor keeps its source ID, so the backup's rows counted as its own. The epoch is the last field of the order, so timestamps sorted above it.

**Fix.** After a forced recovery, first writes take the [upgrade base](late-node-undoes-writes-after-upgrade.md), so no lost write sorts above them.
A lost source that installs a later epoch also records that, stops feeding, takes a new source ID and refills. It keeps its rows while the other sources are lost, because an operator may have restored
the backup for another forced recovery.

**Cost.** Such a source copies the whole bucket, and keeps the backup's rows for `discard_grace`.

**Tests.** `survivor_backup_test.go` in `internal/testing/simulation`.
