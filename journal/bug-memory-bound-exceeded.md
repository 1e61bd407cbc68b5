# A node exceeds its memory bound

Found by independent model-run tests at scale and of the Go client.

| Symptom | Cause | Fix |
|---|---|---|
| A source whose fsyncs took 200 ms grew to 1.7 GB under uploads. | It fetched the missing chunks of each pushed entry without reserving memory, and they waited for the disk. | A node holds at most 64 such chunks. Other entries wait until their timeout, and then arrive with the feed. |
| 1,000 concurrent listings of long keys took 1.5 GiB. | Admission weighed a response by the caller's bulk flag, so a page of 4 MiB took one slot of 32 KiB. | A listing weighs 1 KiB per item of its limit, up to 4 MiB. |
| Reads of 260 KB that waited for a quorum added 390 MB. | A read loaded its body before it waited, and took one slot. | Beyond 16 MiB of waiting bodies, a read drops its body and loads it again once confirmed. |

**Cost.** A node runs about 8 listings of 10,000 items per bucket at a time, or 31 of 1,000. The bucket's other requests queue behind the rest.

**Open.** By extrapolation, 8,192 stalled S3 transfers exceed the bound too. No test shows that.

**Tests.** `TestSourceWithSlowDiskBoundsItsFetchedChunks` in `internal/replication`, `TestRunningListingsFitTheMemoryBound` in
`internal/admission`, and `TestReadsThatWaitForAQuorumHoldFewBodies` in `internal/simulation`.
