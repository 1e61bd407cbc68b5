# Health stays degraded for 30 s after a restore

Found by two independent model-run tests of restores. Open, without a script or a test; no fix has been tried.

**How it showed.** After a backup was restored over an existing data directory, health stayed `degraded` for about 30 s although `bucket verify` passed.

**Suspected cause.** A repair that meets a redirect stays recorded as failed until its next attempt.
