# A node exceeds its memory bound

Found by independent model-run tests at scale and of the Go client. Open.

| Symptom | Cause |
|---|---|
| A source whose fsyncs take 200 ms grows to 1.7 GB under uploads. | It fetches the missing chunks of each pushed entry without reserving memory, and they wait for the disk. |
| 1,000 concurrent listings of long keys take 1.5 GiB. | Admission weighs a response by the caller's bulk flag, so a page of 4 MiB takes one slot of 32 KiB. |
| Reads of 260 KB that wait for a quorum add 390 MB. | A read loads its body before it waits, and takes one slot. |

By extrapolation, 8,192 stalled S3 transfers exceed the bound too. No test shows that.

**Tests.** `TestSourceWithSlowDiskBoundsItsFetchedChunks` in `internal/replication`, and `TestRunningRequestsFitTheMemoryBound` in
`internal/admission`.
