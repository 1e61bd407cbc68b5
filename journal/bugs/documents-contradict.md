# The documents contradicted each other

**Found by** an independent model-run review of the promises, in 15 places. This file covers the three that had no fix of their own.

| Contradiction | Resolution |
|---|---|
| On a full disk, nodes start, read and delete. But the runbook lists refused deletes, refused reads and an exit, and `rm` of a missing key was "no error". | The guarantee covers existing keys, and the page of `rm` now says that a missing key needs space. Its delete must store a tombstone, or an abandoned put could appear after it. Tombstones are kept for good, so a full disk cannot accept them without limit ([full disks](../designs/full-disks.md)). The runbook's other three cases remain: each arises once the reserve or the ballast is spent. |
| Moves end under any rate of writes, but not under `--bandwidth`. | The statement now has that condition. If clients write faster than the limit, the move can end only by exceeding it or by refusing those writes, and an operator sets it to protect them. |
| The memory bound is below the sum of the limits of all buffers. | The buffers of clients now [share a budget](buffer-limits-exceed-memory-bound.md). |
