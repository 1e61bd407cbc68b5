# The preload ended with a long tail

**Found by** the run on 450 servers in [the full-size measurement](../measurements/full-size.md). There is no script.

**How it showed.** A shard had stored 99.6% of its objects after 60 s, and then 20 to 50 a second, with refusals for overload.

**Cause.** In an emulation with one slow server, it was the generator: each pipeline kept its one source, however slow. It is not yet confirmed on real machines.

**Fix.** A pipeline of the preload or the read-back leaves a source that is much slower than another. [The design](../designs/load-generator.md#the-tail-of-the-preload) has the figures.

**Cost.** Up to two more connections for a segment, and about 7% more time if all sources are equally saturated.

**Test.** `TestPipelineLeavesOnlyASourceThatIsSlowerThanAnother` in `internal/tools/workload`.
