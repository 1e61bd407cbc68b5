# A forced recovery discarded the writes of a split's child

**Found by** a review, and reproduced by an independent model-run test.

**Symptom.** Two parent sources chose a split's commit and died. Their delayed announcement reached the child's nodes after
`force-recover` had asked them. The child acknowledged PUTs, which the forced config then made unreachable.

**Cause.** The command only read the state of the child's nodes, so its answer could be out of date when it installed its config.

**Fix.** The question is now a durable fence that names the survivor. A fenced source installs no config of the child until the
survivor has installed the commit, which the source offers to it. The survivor refuses a forced config that covers keys it has
handed over, and the command then starts again. An abandoned command therefore blocks nothing while the survivor answers.

**Cost.** If the command is abandoned and the survivor fails too, a committed child waits until the survivor returns or is replaced.

**Test.** `TestForcedRecoveryFencesChildSources`.
