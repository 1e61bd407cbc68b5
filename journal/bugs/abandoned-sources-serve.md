# Abandoned sources served again after a forced recovery

**Found by** a review, and reproduced by an independent model-run test.

**Symptom.** Two sources that were down during `force-recover` started with their data. They returned overwritten bodies, and
acknowledged PUTs that were then lost: for as long as a partition lasted, and briefly even without one.

**Cause.** No majority of the old config installs a forced one, and a node with an intact mark voted at once.

**Fix.** A voter is suspended at start-up. It resumes when a source that is not suspended confirms its config, when all other
sources report that config, or when the directory holds no newer one. The command records the forced config before it returns.

**Cost.** One round trip per copy at each start. With one source and the system bucket down, the other two wait if both restart, until
one of those returns or an operator runs `node confirm-disk`.

**Tests.** `TestAbandonedSourcesDoNotServeAfterRestart`, `TestRestartedSourcesResume`.

## A wiped survivor resumed them

A review suspected this, and `TestWipedSurvivorDoesNotResumeAbandonedSources` showed it. The survivor, with an empty disk, learned the old
config from the abandoned sources and reported it back, which counted as "all other sources report that config". Only a source that has
the config's incarnation counts now. The cost: while the system bucket is down, two restarted sources also wait if the third has rebooted.

## The command abandoned a quorum that could be reached

It judged the quorum from one node. It now asks 16 other nodes, and the client asks the silent sources themselves. If any of them reaches
a quorum, the command is refused (`TestForcedRecoveryRefusesQuorumThatIsOnlyCutOff`). With silent sources that adds up to 4 s.

## What remains

Two sources that keep running behind a partition, out of reach of those nodes and of the operator, go on serving (`TestCutOffSourcesDoNotAffectRecoveredBucket`
shows what does hold). They receive exactly the messages that they would if the third source and the system bucket were down and
nobody had forced a recovery. There they must serve for any length of time, so no rule on their side can stop them, and the
other side cannot reach them. A lease would end that promise, and make safety depend on clocks.

The same holds for a majority of the system bucket's sources that restarts and reaches no other node. They cannot tell that
from a cluster whose other nodes are down, and have no directory to ask. If they reach any node with the forced config, they stop.

**The wait is an outage.** Two sources that restart while the third and the system bucket are down cannot rule out a forced recovery, and do not serve.
`TestRestartedQuorumServesWithoutThirdSourceAndSystemBucket` is an expected failure.

Letting two restarted sources confirm each other was tried. That test then passed, and `TestAbandonedSourcesDoNotServeAfterRestart` read an overwritten object.
No rule passes both: a forced recovery must work while the two are down, so it cannot change their disks, and in both runs they then reach no node that knows of it.
