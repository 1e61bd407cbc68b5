# Compaction made a half-full disk refuse uploads

Found by CI: `TestBucketOfThreeDisksFillsListsAndSurvivesADrain` failed with "disk full", then in 2 of 4 runs on a busy machine.

**How it showed.** On disks of 64 MiB with 22 MiB of objects, the available space fell from 31 to 14 MiB within a second, below the reserve of 16 MiB.

**Cause.** Below twice the reserve, compaction takes every segment that is less than 90% live. It deleted them in batches of 16, or once the disk
was nearly full. A batch can be twice the reserve, so the relocated rows filled the disk first. Inline bodies that
[are logged twice](timed-out-native-put.md) made such segments common.

**Fix.** A batch ends once its segments amount to a quarter of the space that is left for uploads.

**Cost.** A disk with little space flushes its index more often.

**Test.** `TestCompactionOfManySegmentsLeavesSpaceForUploads`.
