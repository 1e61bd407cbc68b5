# A node exceeds its memory bound

Found by independent model-run tests at scale and of the Go client.

| Symptom | Cause | Fix |
|---|---|---|
| A source whose fsyncs took 200 ms grew to 1.7 GB under uploads. | It fetched the missing chunks of each pushed entry without reserving memory, and they waited for the disk. | A node holds at most 64 such chunks. Other entries wait until their timeout, and then arrive with the feed. |
| 1,000 concurrent listings of long keys took 1.5 GiB. | Admission weighed a response by the caller's bulk flag, so a page of 4 MiB took one slot of 32 KiB. | A listing weighs 1 KiB per item of its limit, up to 4 MiB. |
| Reads of 260 KB that waited for a quorum added 390 MB. | A read loaded its body before it waited, and took one slot. | Beyond 16 MiB of waiting bodies, a read drops its body and loads it again once confirmed. |
| 6,400 stalled S3 transfers over HTTPS took 547 to 772 MB, with a cache of 1 MiB. | Only their shared buffers were counted. Each also held 60 to 105 KB of buffers of HTTP and TLS, and stack. | Each connection and transfer is charged an estimate of that, against 224 MiB. The same clients took 377 to 429 MB. |

**Cost.** A node runs about 8 listings of 10,000 items per bucket at a time, or 31 of 1,000. The bucket's other requests queue behind the rest.
Over HTTPS a node serves 2,641 downloads or 1,858 uploads at once, and answers further ones with `SlowDown`; a higher `s3_max_connections` raises that.

**Tests.** `TestStalledS3TransfersStayWithinMemoryBound` in `internal/app/server`, `TestSourceWithSlowDiskBoundsItsFetchedChunks` in `internal/quorum/replication`, `TestRunningListingsFitTheMemoryBound` in
`internal/serving/admission`, and `TestReadsThatWaitForAQuorumHoldFewBodies` in `internal/testing/simulation`.
