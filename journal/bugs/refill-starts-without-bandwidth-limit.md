# A refill ignored the bandwidth limit after the node's start

Found by an independent model-run test of `--bandwidth`.

**Symptom.** Under a limit of 1 MiB/s, a node with an emptied disk read 60 MiB in its first 4 s.

**Cause.** Transfers had no limit until the node had copied the directory and polled the limits in it. A refill could start earlier.

**Fix.** A node starts with a limit of 1 MiB/s. That ends once it has applied the limits of a refreshed directory, or after 2 s, so that a refill does not depend on the
system bucket. The node then read 6 MiB in 4 s, in six of six starts.

**Cost.** The provisional limit has a burst of its own, and also applies in a cluster without a limit.

**Test.** `TestRefillHasBandwidthLimitFromStartOfNode` in `internal/testing/simulation`.
