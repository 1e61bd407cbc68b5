# Conditional first writes after an upgrade

**Problem.** A key's first write since the upgrade [sorts above every timestamp](../bugs/late-node-undoes-writes-after-upgrade.md), so it does not compete with an interrupted write
that one source holds. If that source appeared between a conditional write's token and its Paxos round, a read returned the interrupted write, and the condition still held.

| option | result |
|---|---|
| Read all sources, until a hidden entry records that all have synced from each other | Built. It passed 690 seeds with `-legacy-bucket`, but needs its own sync of every old partition, and a peer method. |
| Mark a source as unread in the config when a recovery skips it | Chosen. An upgrade restarts every node, so R11 already syncs from all sources, unless an operator confirms disks. |

**Wrong guesses.**
- Seeds with interrupted writes and conditional clients passed 300 of 300 runs without any rule, since the window is a few milliseconds. They now delay one creation after its token, and read its key meanwhile.
- The mark stayed with the source that had been down. In seed 98, one source of a split's child imported the write from it, and the child had no mark. So the commit of a move or a split now marks all its sources.

**Backups.** A disk that was lost before the upgrade may have a backup with a write that no source holds any more. So a lost source whose data predates the upgrade refills from empty.
It must not feed meanwhile, because a recovery quorum may include one lost source. A forced recovery is exempt, since that source may hold the last copy of an acknowledged write.

| rule removed | fails |
|---|---|
| the refusal while a source is unread | 28 of seeds 1 to 45 with `-legacy-bucket` |
| the marks of a commit | `TestCommitsInheritUnreadSources`; one of seeds 1 to 240 |
| the refill from empty | `TestBackupFromBeforeUpgradeRefillsFromEmpty` |
