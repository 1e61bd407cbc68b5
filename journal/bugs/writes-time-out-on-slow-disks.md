# Writes time out while two sources have very slow disks

**Status.** Open, and a regression against `2fac5f8`. No fix was tried.

**Found by** an independent model-run test of the S3 gateway.

**Symptom.** Three server processes, with a delay that `strace` adds to each fsync. One boto3 client without retries sent the four requests in
sequence, with bodies of 4 bytes. Each row is one run on a shared machine. A duration means success.

| Commit | Delay | Slow sources | PutObject | UploadPart | Complete | DeleteObject |
|---|---|---|---|---|---|---|
| `a8c3237` | 500 ms | 2 | 2.6 s | 3.5 s | 10.5 s | 2.5 s |
| | 500 ms | 3 | 2.6 s | 3.5 s | 13.1 s | 500 |
| | 650 ms | 2 | 500 | 3.9 s | 12.1 s | 500 |
| | 750 ms | 2 | 500 | 500 | 15.8 s | 500 |
| | 900 ms | 2 | 500 | 500 | 503 | 500 |
| `2fac5f8` | 500 ms | 2 | 0.5 s | 1.1 s | 5.5 s | 0.5 s |
| | 900 ms | 2 | 0.9 s | 3.6 s | 500 | 1.5 s |

The errors report an unknown outcome. With 3 s between the requests, all four still failed at 900 ms.

**Cause.** Every write now runs R7, so that an abandoned write cannot replace a later one. That takes three fsyncs in sequence instead of one.
`Dispatcher.Write` still gives the token and the put one deadline, and a node's dispatcher always has `dispatch.DefaultTimeout`, 3 s.
With two slow sources, every quorum includes one. A put or delete lasted three to five delays. The excess over three is probably the wait for an fsync
that is already running; that was not traced.

**Workaround.** The Go client's `Options.Timeout`, and `--timeout` of the object commands. The S3 gateway has no such setting.

**Test.** `TestWriteSucceedsWithTwoSlowDisks` in `internal/testing/simulation`, an expected failure. Its control, a write with a timeout of one minute, succeeds.
