# Two full sources can keep a bucket down after a power cut

Found by an independent model-run test of full disks. Open.

**How it showed.** Two sources had each missed writes and filled up while they caught up. After all three rebooted, both stayed in
recovery, and reads and deletes got 503. A move to an empty node hung. `node confirm-disk` ended the outage.

**Cause.** A recovery must store the whole feed of its peers, and may use only the reserve for it. A move needs a majority of voters.

**Test.** `TestSourcesWithoutSpaceForMissedWritesRecoverFromPowerCut`, an expected failure.
