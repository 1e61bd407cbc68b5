# The refill of a large bucket can take over 60 s after a fault

**Found by** an independent model-run test: an interrupted refill of 3 million objects ended 81 s after the fault.

## Repeated work (fixed)

**Cause.** A refill whose peer fails continues with the other peer's feed, from its start. It looked up each row that it already held in the
index, in feed order, which took as long as importing it. After its own restart it did the same for the rows since its last saved cursor.
Only a move's destination had a set of hashes that spares these lookups, and only until it restarted.

**Fix.** A lost source has that set too, and both rebuild it after a restart by one scan in key order. No verification follows a refill, so a lost
source stores two independent 64-bit hashes per entry. Damaged entries are not loaded into the set, and a sync still ends by fetching them (R11).

Three processes with two processors each held 3 million objects of 100 bytes, and one was wiped. Each figure is one run on a busy machine.

| fault at half of the objects | from healing to the end: before | after | whole refill: before | after |
|---|---|---|---|---|
| none | | | 43 s | |
| the node that it pulls from is down for 3 s | 44 s, the first 24 s without a new object | 19 s | 69 s | 45 s |
| the refilling node is killed | 27 s | 23 s | 49 s | 43 s |

**Cost.** Up to 64 MiB while a node is refilled. That covers 3.3 million entries; further ones are looked up as before.

**Test.** `TestLostSourceComparesRepeatedRowsWithoutLookups` in `internal/quorum/replica`.

## The time of the copy itself (no fix exists)

A wiped copy's listing matches only once it has received every missing key and version. Keys are arbitrary, so they cannot be compressed
below their entropy. Over hardware that reads, sends or stores r bytes a second, any bucket with more than 60 r bytes of random keys takes longer than 60 s,
whatever the protocol. Splits do not help, because all partitions of the wiped node share its link and its disk. Here 60 s are about 4 million objects.

**Test.** `TestInterruptedRefillContinuesAndEndsWithinAMinute` in `internal/testing/simulation` delivers one row in 12 ms, and 7,000 remain.
It requires that the refill continues. Its time limit is an expected failure.
