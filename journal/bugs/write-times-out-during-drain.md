# One write timed out during a drain

In one run of the whole suite at `fdbcd7e`, `TestWeeklyMove` failed: a put had an unknown outcome after 3.6 s, while two nodes drained. Its coordinator had
no answer from the other sources. The nodes' logs of that run were not kept. **The cause is not known.**

| Guess | Check | Result |
|---|---|---|
| The proof for a new peer connection (R18) stalls | 31 more runs of the same commit, up to four at once on six busy cores | All passed. By the code, a proof waits for the first of eight partners, and so takes seconds only if all of them are silent. |
| The shared disk stalled the write's three fsyncs | An fsync every 20 ms beside the tests that write most | None took 0.25 s. |
| Other packages' tests starved the servers | The same busy cores | Not reproduced for this test. The split test, which saturates its cores, did fail there with TLS handshakes that timed out. |

The test failed once more on a later commit, at a load average of 130 to 200 on 32 cores; that failure was not examined. The test is unchanged.
