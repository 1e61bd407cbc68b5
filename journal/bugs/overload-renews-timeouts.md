# An overload was taken for a slow link

Found by repeating `workloads/overload.toml`: its longest stall was 11 to 14 s, against 5 to 6 s at 2fac5f8. The timeout is 3 s.

**Cause.** Under overload, responses are read late and a node leaves connections unread. The client took both for a queue on its own link.
It renewed timeouts, and repeated 12,000 to 17,000 reads per run on new bulk connections.

**Fix.** During a throttle and for 5 s after it, late small responses show no backlog, and a backlog renews no timeout. A throttle of only retries does not count.

**Measured.** At half of the file's rate on a busy machine, about 60 reads were repeated, and the event's longest stall was 4.0 and 4.3 s. With only the first part of the fix it was 8 to 12 s.

**Cost.** A client that is both throttled and behind a slow link can fail a small request after one timeout.

**Tests.** `TestLateResponsesRenewNoTimeoutUnderOverload` in `test/bulk`, and `TestOnlyAQueueOnTheLinkIsAResponseBacklog` in `internal/transport/rpc`.
