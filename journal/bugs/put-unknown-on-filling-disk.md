# A put had an unknown outcome as the disks filled

**Found by** an independent model-run test.

**Symptom.** As three disks filled, some native puts of 250 KB ended with an unknown outcome instead of `ErrDiskFull`.

**Cause.** The token checks for space, but the puts in flight can exceed its margin, an eighth of the reserve. Sources then refused the
accept phase of R7, and the coordinator called every failure after an accept was sent unknown. The write-back could use the reserve already.

**Fix.** If every source refuses the first offer for lack of space, the put fails with `CodeDiskFull`. If one may have accepted, the
coordinator repeats the accept with `MayUseReserve`, as for a write-back.

**Measured** on three processes with a `disk_capacity` of 64 MiB. Unknown outcomes in each of three runs:

| writers | before | after |
|---|---|---|
| 16 | 2, 3, 3 | 0, 0, 0 |
| 32 | 0, 0, 5 | 0, 0, 0 |
| 64 | 0, 0, 5 | 0, 0, 0 |
| 128 | 30, 51, 61 | 0, 2, 2 |

**Reservations.** Each put is stored twice, as an accepted value and as an entry, so the puts in flight could still exceed the reserve. A promise now reserves both copies
in memory, and other keys' writes leave that space. A put that no quorum can reserve for fails before any source has accepted it. With 256 writers and no admission control,
five runs had 32, 60, 6, 0 and 40 unknown outcomes, and eight runs with reservations had none.

**Cost.** A nearly full source may store a body in its reserve if one peer accepts it and the other takes over 50 ms longer. A put in flight counts twice, so
a burst can get `CodeDiskFull` although its objects would fit in the end. The reservation of a failed put lasts 10 s.

**Tests.** `TestPutHasKnownOutcomeIfDisksFillAfterItsToken` and `TestConcurrentPutsHaveKnownOutcomesAsDisksFill` in `internal/testing/simulation`.
