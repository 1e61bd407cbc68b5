# A repeated prepare forgot an accepted value

Found by an independent model-run test of nearly full disks. It was a regression of [another fix](promises-use-up-reserve.md), and in no release.

**Symptom.** One source was nearly full, and another paused for 150 ms. Two PUTs with `If-None-Match: *` both got 200, for 27 of 320 keys in a rerun. With plain
PUTs, two nodes returned different bodies for 5 keys.

**Cause.** A phase of R7 is sent again with `MayUseReserve` if its quorum needs a full source. The coordinator counted the grants of both messages, but took the
accepted values only from the replies to the second. If the full source answered that first, the phase ended without the chosen value, and the proposer offered its own.

**Fix.** The grants, the refusals and the accepted values all derive from the replies to one message. Two runs of each variant of the test then passed.

**Cost.** A repeated phase waits for a whole quorum again.

**Test.** `TestRepeatedPrepareAdoptsAcceptedValue` in `internal/testing/simulation`. 5,000 ordinary seeds missed the bug, because their writes rarely race on a full disk.
With `-full-voters`, 4 of 800 showed it.
