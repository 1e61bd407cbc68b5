# An outage of some buckets counted as overload

**Symptom.** With two of nine nodes down for 4 s (`workloads/faults.toml`), hundreds of requests were refused as overloaded, and 6 to 17 failed although their bucket had a quorum.

**Wrong guess.** That a stalled queue made the node refuse the retries of all buckets. A trace of every refusal never showed `isLimiting`. The failed requests
went to the buckets that had lost their quorum, and began just after it had returned.

| cause | fix |
|---|---|
| A forwarder's window took the outage for congestion. Its slots stayed with operations in backoff, and new ones failed after 5 ms, for up to 0.5 s after the outage. | While nothing is answered, a forwarded request waits for 700 ms. The first answer forces one start, and a timely answer to that ends the limit. |
| An idle window kept its limit, and failed a burst 7 s later. | The limit expires. |
| Reads that waited for a silent quorum held up to 998 of the 1,024 slots for forwarded requests and puts. The node then refused those of all buckets. | At most 256 version rounds of a node wait for a silent quorum. Others fail as unavailable. |

The last three events of that workload in 12 s, nine nodes and the generator on four cores, alternating. The generator fell behind in every run.

| | failed with a quorum, of about 33,000 | failed as overloaded | refused by admission |
|---|---|---|---|
| before | 7, 26, 22 | 30, 363, 135 | 20, 505, 125 |
| the window's fixes, one run | 0 | 161 | 544 |
| all three | 0, 0, 0 | 1, 0, 0 | 0, 0, 0 |

The whole workload with `--duration 36s` on 20 quiet cores, alternating, where the generator kept up. `ffbbc8b0` failed 3, 24 and 3 of 106,000 operations that had a quorum, and 81, 338 and 66 as overloaded.
`880e48f3`, which has other changes too, failed none of either kind.

**Tests.** `TestForwarderFailsNoReadThatStartsAfterAnOutage`, `TestLimitOfAnEarlierOverloadFailsNoBurst` and `TestRoundsThatWaitForASilentQuorumAreBounded`.
