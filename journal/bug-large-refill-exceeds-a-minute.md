# The refill of a large bucket can take over 60 s after a fault (open)

**Found by** an independent model-run test: an interrupted refill of 3 million objects ended 81 s after the fault.

**Measured.** An interrupted refill does not start again. Three processes on three cores held 500,000 objects of 100 bytes, and one was wiped.
Each row is one run on a busy machine, and the killed node was started again at once. 3 million objects were not repeated.

| fault at half of the objects | whole refill |
|---|---|
| none | 10.5 s |
| the node that it pulls from is killed | 8.9 s |
| the refilling node is killed | 11.9 s |
| the refilling node loses its mark too | 9.1 s |

The object count never fell. After its own restart, the node added nothing for about 2 s: cursors are saved every 10 s, and it compares the rows since then again.

**Cause.** The remaining time is the missing data divided by the rate of the disks, the network and the processors, here about 50,000 objects a second.
No finite rate copies every bucket within the 60 s of promise 5.

**Not tried.** A higher rate, or saving cursors more often.

**Test.** `TestInterruptedRefillContinuesAndEndsWithinAMinute` in `internal/simulation` requires that the refill continues. Its time limit is an expected failure.
