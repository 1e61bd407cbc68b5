# Two full sources kept a bucket down after a power cut

Found by an independent model-run test of full disks. The variant with damage was found by a review.

**How it showed.** Two sources had each missed writes and filled up while they caught up. After all three rebooted, both stayed in
recovery, and reads and deletes got 503. A move to an empty node hung. `node confirm-disk` ended the outage.

**Cause.** A recovery had to store the whole feed of its peers, and to repair all its damage, within the reserve.

**Fix.** A recovery only has to leave each acknowledged write on a quorum. A nearly full source asks the others for the versions that it lacks,
skips those that they hold undamaged as a quorum, and imports the rest into the reserve. Nothing else of its recovery uses the reserve. It keeps its
cursors, so it catches up once it has space. A repair without space no longer blocks it, since a damaged entry reports its version. A lost
source skips no entry. `Open` also leaves its verification of segments pending if it has no space to record the damage, instead of failing.

**Cost.** A nearly full source reads its peers' feeds a third time, and queries both for each missed key. It may come out of a recovery lagging,
where it used to spend its reserve. Entries that only one peer holds must still fit into the reserve.

**Tests.** `full_recovery_test.go` in `internal/testing/simulation`.
