# A repair discarded an acknowledged write on the word of a restored source

Suspected by a review, and reproduced in the simulation.

**How it showed.** Sources a and b acknowledged a write. The disk of b was restored during a reboot, and the entry on a became unreadable. Neither b nor c had
the write, so a rolled it back. The write was lost although a's disk recovered, and its version was free for another content.

**Cause.** The rollback accepted the answers of a recovery quorum without the exchange of cursors that detects a restore (R11). It also took the absence of an
accepted value as proof that an entry of R7 was never acknowledged, although a majority has accepted every such entry.

**Fix.** An entry that R7 has chosen is never rolled back. If no acceptor has its value, the peers copy it as damaged, so the feed goes on, reads of the key are refused,
and the body repairs all copies if it becomes readable. Before any other rollback, a recovery quorum exchanges its cursors.

**Cost.** After two disk faults, a key whose last write was never acknowledged is unreadable until it is written again, instead of returning its earlier version.

**Tests.** `TestWriteIsNotRolledBackOnWordOfRestoredSource`. The other tests of `internal/testing/simulation/chosen_write_test.go` repeat the tests of timestamped entries with R7 writes.
