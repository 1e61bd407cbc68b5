# The write token

Problem: R5 spends a client round trip and a quorum query on a token before any byte is stored. What does that cost?

Each variant was a throwaway edit of `ff55f82`, run by `benchmarks/compare` in three alternating rounds on fresh clusters:
64 closed-loop clients that upload new keys of 6.7 KB. Both are unsafe and were never committed.

| variant | edit | PUT/s | per core-second |
|---|---|---|---|
| **token from a quorum** | none | 18,500 (18,400-19,400) | 3,000 (2,990-3,180) |
| token from the coordinator alone | `queryVersions` skips the peer | 20,800 (20,400-21,600) | 3,440 (3,380-3,570) |
| no token request | the client takes its own clock, and the MAC is not checked | 24,500 (23,400-25,600) | 4,230 (4,020-4,430) |

## Decision

The token stays. It costs a quarter of the write throughput, and about 6 µs of the mix's 100 µs per operation.

- Without the quorum query, a write can be ordered below one that was acknowledged earlier, whenever a clock is behind.
- A coordinator could pick the version while it handles the upload, which keeps the query and saves the client's round trip.
  But the client would then not know the version, so a retry or a hedge would be a second write, and a late duplicate could
  overwrite a newer value. That variant was not built; the last row bounds its gain.

## Multiplexed load

The same variants, in the runs of [the read confirmation](read-confirmation.md#multiplexed-load) at 100,000 operations/s:

| variant | per core-second | write p99, ms |
|---|---|---|
| **token from a quorum** | 18,300 (13,100-18,900) | 20.0 (18.3-infinite) |
| token from the coordinator alone | 18,200 (17,500-19,400) | 14.8 (14.1-22.3) |
| no token request | 18,800 (18,500-20,400) | 14.8 (11.4-15.0) |

The token shares packets and version batches with reads, so its CPU cost is within the noise. It adds about 5 ms to the p99 of writes.
