# The Go client broke its documented contract

**Found by** an independent model-run test of the Go client.

**How it showed.**
1. After `Close`, calls in flight went on until their timeout.
2. With paused nodes, bucket calls took 23 to 47 s at a `Timeout` of 3 s.
3. Bucket calls failed for good once the nodes in `Addresses` were retired.
4. `ErrOverloaded` from the client's own window had a `RetryAfter` of 0.
5. 400 metadata items of 12,800 bytes were refused, although 16 KiB are documented.
6. A `Put` whose reader failed with an error that wraps `ErrOutcomeUnknown` matched both outcomes.

**Cause.**
1. `Close` closed only the pool, whose errors are retried.
2. Only the dispatcher received `Timeout`.
3. Only the dispatcher learned nodes.
4. Only the refusals of a node's admission control named a delay.
5. The limit counted the prefix `x-amz-meta-` of each name.
6. `Unwrap` returned the reader's error.

**Fix.**
1. `Close` cancels the context of every call and download.
2. `Timeout` bounds each administrative request. The ping that skips a silent node takes at most a sixth of it.
3. The administrative client also tries the dispatcher's nodes, connected ones first.
4. A refusal without a delay gets 150 to 250 ms.
5. The client counts what the caller passed, and nodes accept 24 KiB of attributes. The limit of 511 items is documented.
6. `Is` and `As` match the reader's error, except for `ErrOutcomeUnknown`.

**Cost.** Each call allocates a context; the effect on speed was not measured. A bucket call that needs longer than `Timeout` now fails.

**Test.** `client/contract_test.go` and `TestOverloadAlwaysCarriesRetryAfter`.
