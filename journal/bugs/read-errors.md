# A read error destroyed intact data

Found by an independent model-run test of the storage engine.

**How it showed.** One GET during a 1 s outage of all three disks left the object unreadable for good. A start during such an outage
overwrote the log after the checkpoint with zeros. One unreadable sector in an index table ended the node after every start.

**Cause.** `EIO` counted as proof that the bytes were gone. A damaged row dropped the position of its body, and the replay took the error
for the end of the log. In the index, only corruption requested a rebuild.

**Fix.** A damaged row retains its position, compaction keeps that segment, and the repair reads the body again before it asks the peers. At
start-up, reads are repeated for 15 s. The start then fails if the whole segment is unreadable; otherwise the disk is lost and the log
continues in a new segment, which also lets a node start with a bad sector in its last block. An index table that is unreadable for 3 s is
treated as corrupt.

**Cost.** A bad sector in the replayed log delays the start by 15 s. A body that stays unreadable on every copy keeps its segment until its
key is written or deleted. An outage of over 3 s that meets a read of the index costs a restart and a rebuild.

**Tests.** `read_error_test.go` in `internal/storage`.
