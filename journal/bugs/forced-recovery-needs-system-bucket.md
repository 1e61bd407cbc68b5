# A forced recovery needs the system bucket (open)

**Found by** a check of the documents: the runbook of `2fac5f8` lists `force-recover` among the commands that work without the system bucket.

**Symptom.** While `_system` has no quorum, `bucket force-recover` of another bucket is refused. `TestForcedRecoveryIsRefusedWithoutSystemBucket`
shows it. That stays, because only the directory knows every source that must answer.

**Why no equally safe check exists.** The command uses the directory twice. No replacement was built, because each use has a case
that the reachable nodes cannot tell from a harmless one.

1. *It reads whether the partition has split.* Let the reachable nodes, the survivor among them, be cut off for a while. Meanwhile four nodes join,
   one replaces the survivor, and the partition splits onto the other three, which acknowledge writes. Then those four, the other two sources
   and a majority of the system bucket stop. The reachable nodes hold what they would hold if nothing had happened before the stop, so a survey
   of all of them passes. The forced config then overrides the child, whose sources discard writes that no disk had lost. Only a quorum of the system
   bucket is certain to hold a record of the split.
2. *It records the forced config,* which is how abandoned sources learn of it at their next start (R11). Without a quorum, the record reaches
   at most a minority. The stopped majority and the two abandoned sources can then start together, apart from the rest. They hold what they would
   hold if nobody had forced a recovery, so they must serve, and the bucket forks.

If the system bucket's sources are lost for good, `force-recover _system` accepts these risks explicitly, and the command then works.
