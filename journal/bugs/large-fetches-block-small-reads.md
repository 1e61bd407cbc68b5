# A few reads of large objects make every other read of an import fail

Found by an independent model-run test of fbce5825: `connectors/large-fetches-block-small-reads`. After one HEAD each for 30 videos with slow downloads, every read of another import's thumbnails got 503.

**Cause.** All fetches of a node shared one FIFO semaphore of 32 MiB. A large object held 7 MiB for its whole download, and the fifth blocked the queue. One import could also take all 128 fetches of a node.

**Fix.** Objects of up to 256 KiB have a budget of their own. One import gets about two thirds of each of [the budgets of a node](../designs/job-budgets.md).

**Cost.** Up to 24 MiB for the new budget. A fetch of a larger object still waits if the slow downloads of its own import, or of two other stores, hold the memory.

**Test.** `TestLargeFetchesDoNotBlockSmallOnes`.
