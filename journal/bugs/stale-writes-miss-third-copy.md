# A short run's stale writes missed the outgoing copy

**Symptom.** `TestShardsAndPhasesMerge` failed in 2 of 64 runs on a busy machine: no stale client's write arrived at the outgoing copy, so the run did not count.

**Cause.** The planner could move the copy outside the bucket's cell, which clients avoid. My first guess, a move that outlasts the load, was wrong: it took 0.1 s of 3 s.

**Fix.** Among otherwise equal copies, the planner moves one in the cell. In 64 further runs, 42 to 180 such writes arrived. The test is unchanged.
