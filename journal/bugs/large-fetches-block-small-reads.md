# A few reads of large objects make every other read of an import fail

**Open.** An independent test found it. [`connectors/large-fetches-block-small-reads`](../../test/knownissues/testdata/connectors/large-fetches-block-small-reads/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: failed requests, in plain use.
- Trigger: clients send one HEAD each for 30 videos of 8 MiB that have not arrived, and that download slowly. By the code, five per node suffice. The slow download stands for a video of some gigabytes.
- Expected: a thumbnail of 9 bytes, in another bucket with another source that answers at once, is readable.
- Got: 12 of 12 reads return 503 after 10 s, although no request for a video is in progress any more. That lasts until the downloads end. An anonymous reader of a public bucket could keep it so.
- Repeated: 3 of 3. Control (no HEAD): passes.
- Cause: all fetches of a node share one FIFO semaphore of 32 MiB (`internal/control/s3import/service.go:69`). A large object holds 7 MiB of it for its whole download (`copy.go:80`), which continues without a client (`fetch.go:105`). The fifth waits at the head of the queue, and blocks every small fetch behind it.
- Fix: give inline objects their own budget, or take the budget for each chunk. Bound the share of one import.
