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

**Left.** With 128 writers, 32 MB are in flight and each put is stored twice, against a reserve of 16 MiB. A put that one source has accepted
and that the others' reserves cannot hold has an unknown outcome. `TestConcurrentPutsHaveKnownOutcomesAsDisksFill` shows that in about half of its runs.

**Tried, not adopted.** A promise reserved both copies of its put in memory. With 256 writers and no admission control, the unknown outcomes fell from 32, 60, 6, 0 and 40 to none in
eleven runs. But puts were refused earlier: 110 to 198 were stored, against 162 to 202. It also changes the votes on full disks, where each recent change had caused a regression.

**Cost.** A nearly full source may store a body in its reserve if one peer accepts it and the other takes over 50 ms longer.

**Test.** `TestPutHasKnownOutcomeIfDisksFillAfterItsToken` in `internal/simulation`.
