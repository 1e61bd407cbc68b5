# The Go client broke its documented contract

**Found by** an independent model-run test of the Go client.

**How it showed.**
1. After `Close`, calls in flight went on until their timeout.
2. Bucket calls failed for good once the nodes in `Addresses` were retired.
3. `ErrOverloaded` from the client's own window had a `RetryAfter` of 0.
4. 400 metadata items of 12,800 bytes were refused, although 16 KiB are documented.
5. A `Put` whose reader failed with an error that wraps `ErrOutcomeUnknown` matched both outcomes.

**Cause.**
1. `Close` closed only the pool, whose errors are retried.
2. Only the dispatcher learned nodes.
3. Only the refusals of a node's admission control named a delay.
4. The limit counted the prefix `x-amz-meta-` of each name.
5. `Unwrap` returned the reader's error.

**Fix.**
1. `Close` cancels the context of every call and download.
2. The administrative client also tries the dispatcher's nodes, connected ones first.
3. A refusal without a delay gets 150 to 250 ms.
4. The client counts what the caller passed, and nodes accept 24 KiB of attributes. The limit of 511 items is documented.
5. `Is` and `As` match the reader's error, except for `ErrOutcomeUnknown`.

**Cost.** Each call allocates a context; the effect on speed was not measured. In a total outage, a bucket call tries up to six more nodes before it fails.

**Test.** `client/contract_test.go` and `TestOverloadAlwaysCarriesRetryAfter`.

A first version of the fix for the seeds sampled them together with the learned addresses, and so could skip the only valid one. An independent
model-run test of the fix found that (`TestEverySeedIsTriedAmongManyKnownAddresses`).
