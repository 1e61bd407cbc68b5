# The test of control traffic counted periodic checkpoints as a step's cost

CI found it, when new clusters began to finalize cluster version 5. `TestControlTrafficGrowth` allowed the median node 19 messages during `cluster status`, and counted 31.

**Cause.** With 1,000 nodes that step takes 1.25 s for its round of polls, and up to as long again if a background round is running. It took 1.6 s, probably because the finalization's own round has shifted the phase. The test discounted the heartbeats of the longer step, but not the checkpoints, whose rate is fixed too. Of the median node's 74 messages, 56 were heartbeats, 10 checkpoints, 4 the relay's and 4 the polls.

**Fix.** The test discounts both. Its step `idle` still bounds their rates. An independent check found that slightly looser than before, because the discount is an estimate. So a further assertion bounds the step's other messages exactly.

**That assertion was wrong too,** and failed CI with 14 messages against 13. It took the readings of clocks for a cost of the step. All nodes send those in the same second of every ten, so the step contains either none or about 10. The estimate of the first assertion had a margin of only 4, which they would also have exceeded.

**Second fix.** The exact bound omits all four methods that run on a timer, and allows 6 further messages instead of 10; runs have 2 to 4 in all. The total has the factor 3/2 that the step `idle` has.

**A third dependence on the phase** was found by calculation. The leader polls 1,000 nodes for 1.25 s in every 6.25 s, so the 20 s of `idle` contained three to four rounds: 410 to 510 messages a second, against a limit of 500. Two runs had 462 and 476. The step now lasts four whole periods, with the same limit.
