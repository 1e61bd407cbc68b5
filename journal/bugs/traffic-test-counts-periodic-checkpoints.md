# The test of control traffic counted periodic checkpoints as a step's cost

CI found it, when new clusters began to finalize cluster version 5. `TestControlTrafficGrowth` allowed the median node 19 messages during `cluster status`, and counted 31.

**Cause.** With 1,000 nodes that step takes 1.25 s for its round of polls, and up to as long again if a background round is running. It took 1.6 s, probably because the finalization's own round has shifted the phase. The test discounted the heartbeats of the longer step, but not the checkpoints, whose rate is fixed too. Of the median node's 74 messages, 56 were heartbeats, 10 checkpoints, 4 the relay's and 4 the polls.

**Fix.** The test discounts both. Its step `idle` still bounds their rates. An independent check found that slightly looser than before, because the discount is an estimate. So a further assertion bounds the step's other messages exactly.
