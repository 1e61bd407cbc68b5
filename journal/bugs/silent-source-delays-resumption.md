# A silent source kept two restarted sources suspended

**Found by** an independent model-run test.

**Symptom.** With one source paused and the other two restarted, 4,000 buckets refused reads for up to 13 s.

**Cause.** The check of a suspended copy waited 0.5 s for the silent source before it asked the directory, and a node checks 128 copies at once.

**Fix.** The directory is asked after 25 ms, while the probe continues. Either answer ends the check, as before.

**Cost.** A directory read for each copy whose peers take longer than 25 ms.

**Open.** The same test still measured 3.6 to 4.2 s, in one run: the
system bucket has the same sources there, and its own check waits for a survey of the silent node.

**Test.** `TestSilentSourceDoesNotDelayResumption` in `internal/testing/simulation`.

## The system bucket's own check (open)

**Measured** again on three processes with 4,000 buckets: the first read succeeded 3.3 s after the restart, and the last after 4.4 s.
In the simulation, the two system sources resume after 2.06 s.

**Cause.** The survey of R12 counts a node as unreachable only when its request has timed out, after 2 s. It matters only while the system
bucket's quorum needs a restarted source, and no other source of it votes.

**Tried and dropped.** With a timeout of 0.5 s for the survey, the sources resumed within 1 s. But two sources that a forced recovery had abandoned then voted while
the other nodes took 1.5 s to answer, which forks the system bucket (`TestAbandonedSystemSourcesWaitForSlowNodes`). Until an answer arrives, the two receive the same
messages whether the silent nodes are down or hold a forced config. So each second less of this wait is a second less of tolerated delay.

**Test.** `TestSilentSystemSourceDoesNotDelayResumption` in `internal/testing/simulation`, an expected failure.
