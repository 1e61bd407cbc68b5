# A restart made a refilling node ready early

Found by a review, and shown in the simulation.

**How it showed.** A wiped node reached only a source of the system bucket that had missed the creation of one of its buckets. It was not ready,
but after a restart it was, without a copy of that bucket.

**Cause.** A node whose copy of the directory held its own registration at the start skipped the wait for a refresh.

**Fix.** It skips the wait only if it has recorded a refresh under its current incarnation.

**Cost.** The first start of this release is not ready while the system bucket is down.

**Test.** `TestRestartDuringCopyOfDirectoryIsNotReady` in `internal/testing/simulation`.
