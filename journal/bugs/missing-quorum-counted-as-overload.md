# S3's 503 for a missing quorum counted as overload

Found by a review. The metrics classified S3 responses by status alone, so `ServiceUnavailable` had the outcome `overloaded`, and the alert
on server errors could not fire for an outage that only S3 clients saw. Only `SlowDown` now counts as `overloaded`.

**Tests.** `TestMissingQuorumIsNotCountedAsOverload` in `internal/s3`, and `TestOnlySlowDownIsClassifiedAsOverloaded` in `internal/app/metrics`.
