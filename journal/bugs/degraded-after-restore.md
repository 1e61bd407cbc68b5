# Health stays degraded for 30 s after a restore

Found by two independent model-run tests of restores.

**How it showed.** After a backup was restored over an existing data directory, health stayed `degraded` for about 30 s although `bucket verify` passed.

**Cause.** A failed repair counted for 30 s, or until the same repair succeeded. The repair of a chunk is repeated only while the chunk is damaged, so nothing
ended that time once the recovery had replaced it.

**Fix.** A failed repair counts only while its source holds damage. That costs one index read per report of such a source.

**Test.** `TestHealthIsOKOnceRecoveryHasReplacedDamage`.
