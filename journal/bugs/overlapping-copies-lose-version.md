# A forced promotion loses a version whose head the standby has skipped

**Fixed.** A standby's worker archived the head that it held, and then stored the origin's current head. Any head between the two had no archive row until the watch delivered the origin's.
A forced promotion before then lost that version, or undid that head's delete or tags, although they were acknowledged before the reported time.

It was first seen with two overlapping copies of one key: the later one had read the held head before the earlier one stored its own. That was only one case. A single copy also skips a head if the key is
written between the watch's round and the copy's read. The round then counted as copied. If that write was the first with versioning, the standby also lacked the setting.

| Option | Result |
|---|---|
| Repeat the preparation after the chunks | Kept the version in 3 of 3 runs of the overlap, but leaves a window. |
| A lock for each key | Not built. It holds neither for two workers nor for a single copy. |
| Each source refuses a head unless it replaces the prepared one | Not built. One source may accept version 3 while the other two accept version 2, and the feed then spreads version 3. It does not help a single copy either. |
| Store each head's own row with it | Not built. It doubles the inline bytes, and does not help a single copy. |
| **A head follows all rows that precede it** | Chosen. Every stored head has its rows, so it does not matter which one a copy replaces. |

The direct successor of the held head needs only that head's row and pending change, which are local, as before. After skipped heads, the worker lists the key's rows in both clusters and copies those that differ.
It lists only the rows above the held head if their number shows that each skipped head added a version. That costs one or two more round trips, and only keys with versioning pay it.

The five tests of `skipped_head_test.go` fail without the fix. `TestStandbyVersionSeeds` delays each step of a copy, and checks the standby's listings against its reported time: 2 of its first 60 seeds failed without the fix, and none of 300 with it.
