# A machine that is restored with its memory can fork a bucket

[R18](../../docs/internals/rules.md#restarts) now prevents the fork, and the merge that this entry describes was deleted in `0f594cf`. The claim below that no fix exists was wrong:
the rollback breaks the node's connections, which a pause does not.

The merge repaired the fork once the two sides met, with the exceptions below. Found by a review of [the detection of such restores](machine-restored-with-memory.md), and reproduced in the simulation only.

**How it showed.** A, B and C hold a bucket and the system bucket. C and two spare nodes are cut off, and A and B move the bucket. A is restored with its mark to before
those moves, and then reaches only C and the spare nodes. They move the bucket too. Then the network heals, and A detects its restore.

| moves on each side | result |
|---|---|
| one, so both configs list A | A's recovery raises the version of one config, which replaces the other. The removed sources discard the acknowledged writes of their side. |
| two, so the configs share no node | Both sets of sources still voted 90 s later, under different configs of one version. |

**Cause.** A votes twice in the Paxos instances of the configs. The directory would stop the second branch, but the same restore has forked it.
If the system bucket is on other nodes, A and C learn the moves from it, and nothing is lost (`TestDirectoryKeepsMovesThatRestoredMarkHasUndone`).

**No fix prevents the fork.** The second side reaches no witness, so the proof in the entry above applies: it cannot tell this run from one in which it must replace B.

**Fix.** [Three steps](../../docs/internals/rules.md#restarts) repair it. A config's record in the directory has a hash in its version, so the feed shows one side
that its version has a second config, and that side raises its version by R2. The other side's sources are then removed. Each finds that its config history
contradicts that of the new set, and writes its entries and chunks there before it discards them.

**Why it keeps the rules.** Both steps need two configs of one version, which R2 excludes without a restore. The simulation reports either as a violation then.
The new version is an ordinary proposal. A merged entry keeps its version, as in the feed, so repetitions and lagging sources change nothing. Times only
choose between two writes of different branches, and can only keep the bucket's own.

A first version merely skipped an access key that the bucket had revoked. The nodes' copies of the directory then kept the other side's higher version of that key.
The merge now stores the revocation above it.

**Cost.** One fetch of up to 16 configs from the new set before each discard. Nothing on the data path. A merge takes one quorum read for each key of each removed source.

**Tests.** `TestConfigsForkedByRestoredMarkConverge` covers both rows, a branch that is ahead, and two forks of the system bucket.
`TestMergeOfForkedSystemBucketKeepsRevocations` and `TestSelectMergedEntry` cover the conflicts.

## Defects of the first merge

Found by an independent model-run test of the merge on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| An object written after its side had made the bucket private was readable by anyone. | The winning config kept its ACL. | A source whose last config is private makes the bucket private on all partitions before it merges. That is an ordinary proposal. It also undoes a `public-read` that only the winning side has set. | `TestMergeOfPrivateBranchMakesBucketPrivate` |
| A source of one forced recovery merged a delete that a second one had given up. | Earlier releases gave both one epoch. | No merge unless the new set has the source's first config of that epoch. It costs one more fetch after a fork is found. | `TestBranchesOfTwoForcedRecoveriesAreNotMerged` |
| In a bucket with an earlier forced recovery, the replaced side's open uploads were dropped. | Their versions have no epoch, so they counted as lost by that recovery. | Timestamped hidden entries are always merged. | `TestIsMergeableAfterForcedRecovery` |

## What the merge left

These follow from the fork itself, since both sides have acknowledged their writes:

- A key that both sides wrote keeps one write.
- Reads miss the replaced side's writes until the merge ends. A write within the round trip that merges its key can be replaced.
- A restore of all sources from backups forks the configs too. A node that got a copy since the backups merges its writes and deletes when it starts.

These have had no attempt:

- A source that both branches list is not removed, so the feed spreads its entries under the winning side's ACL. If that is `public-read`, objects of a private side
  are public until a removed source makes the bucket private, and stay so if there is none (`TestForkWithoutRemovedSourceKeepsBucketPrivate`, an expected failure).
  The replaced side's CORS rules are always lost.
- If the system bucket forks and both sides create one name, two buckets keep it, and each node serves one of them. `IsSuperseded` renames the second
  only after a forced recovery (`TestNameCreatedOnBothBranchesHasOneBucket`, an expected failure).
- The child of a split on the replaced branch goes on voting, while the other branch serves its keys too (`TestChildOfReplacedBranchStopsVoting`, an expected failure).
- A branch that has deleted the bucket has no history. If its version is higher, the other side's writes are discarded.
- A source that installed no config of its own branch finds no contradiction. If the other side has replaced it, its undone writes are discarded.
- Equal versions of the system bucket are ordered only by the restored node, among the nodes that it reaches while it compares keys, and never after a forced recovery.
