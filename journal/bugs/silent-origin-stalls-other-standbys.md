# An outage of one origin delays the standbys of healthy origins by 30 s

**Open.** An independent test found it. [`connectors/silent-origin-stalls-other-standbys`](../../test/knownissues/testdata/connectors/silent-origin-stalls-other-standbys/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: missing isolation. No promise bounds the lag of a busy standby, and the reported lag should be right. The delay widens the loss of a forced promotion, and by the code it keeps a busy bucket from its handover (SB9).
- Trigger: one origin's cluster falls silent while its standby has about 1,000 thumbnails of 250 KB left to copy.
- Expected: the standbys of another cluster keep their lag of under a second.
- Got: every write to a bucket whose worker shares that node takes 27 to 30 s to arrive. That continues while the first origin is silent.
- Repeated: 3 of 3, and once with versioning. Control (the origin falls silent after its copy): passes.
- Cause: `internal/control/standby/copy.go:150` takes each object's size from a FIFO semaphore of 64 MiB that all workers of a node share, and holds it for the read's timeout of 10 s. One worker queues 1,024 keys there, and retries each without limit.
- Fix: bound each worker's share, and let a worker whose origin fails probe it with one request.
