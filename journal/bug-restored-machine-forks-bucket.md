# A machine that is restored with its memory can fork a bucket

Open. Found by a review of [the detection of such restores](bug-machine-restored-with-memory.md), and reproduced in the simulation only.

**How it shows.** A, B and C hold a bucket and the system bucket. C and two spare nodes are cut off, and A and B move the bucket. A is restored with its mark to before
those moves, and then reaches only C and the spare nodes. They move the bucket too. Then the network heals, and A detects its restore.

| moves on each side | result |
|---|---|
| one, so both configs list A | A's recovery raises the version of one config, which replaces the other. The removed sources discard the acknowledged writes of their side. |
| two, so the configs share no node | Both sets of sources still voted 90 s later, under different configs of one version. |

**Cause.** A votes twice in the Paxos instances of the configs. The directory would stop the second branch, but the same restore has forked it.
If the system bucket is on other nodes, A and C learn the moves from it, and nothing is lost (`TestDirectoryKeepsMovesThatRestoredMarkHasUndone`).

**No fix prevents the fork.** The second side reaches no witness, so the proof in the entry above applies: it cannot tell this run from one in which it must replace B.

**A repair has had no attempt.** Choosing one config would discard the other side's writes. A repair has to import the feeds of both sets of sources first.

**Test.** `TestConfigsForkedByRestoredMarkConverge`, an expected failure, for the second row.
