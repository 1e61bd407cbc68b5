# A silent source kept two restarted sources suspended

**Found by** an independent model-run test.

**Symptom.** With one source paused and the other two restarted, 4,000 buckets refused reads for up to 13 s.

**Cause.** The check of a suspended copy waited 0.5 s for the silent source before it asked the directory, and a node checks 128 copies at once.

**Fix.** The directory is asked after 25 ms, while the probe continues. Either answer ends the check, as before.

**Cost.** A directory read for each copy whose peers take longer than 25 ms.

**Open.** The same test still measured 3.6 to 4.2 s, in one run: the
system bucket has the same sources there, and its own check waits for a survey of the silent node.

**Test.** `TestSilentSourceDoesNotDelayResumption` in `internal/simulation`.
