# A new cluster ID after a forced recovery of the system bucket

**Problem.** Any node may hold entries that the survivor lacks, or a later config of the system bucket. A node that returned
after the recovery could bring a higher epoch with it, and override the recovered directory.

| Option | Result |
|---|---|
| Order recoveries by an epoch from the clock | [Fails if a clock is wrong](../bugs/forced-system-recovery-repeats-epoch.md). The clock term stays, because clients cache versions. |
| Decide by a write to the directory | Impossible: the directory is the bucket that is down. |
| A new cluster ID, which only the nodes that answered adopt | Chosen. Other nodes are refused whatever their epoch. A stopped node blocks the command until it is named as destroyed. |

Each node durably stores an invitation from the old ID to the new one before the ballot. The survivor's install of the forced
config is the only commit point. An invitation of a command that has failed names an ID that no config carries, and has no effect.

**Wrong guess: one invitation at a time.** A node adopts an ID in memory on first contact, and stores it only with the config.
One that answered two recoveries and then restarted held invitations from A to B and from B to C, and the config of A. It exited on
seeing C, with the advice to empty its data directory. It now follows the chain. `TestNodeFollowsTwoInvitationsAtOnce` fails without that.

**Wrong guess: every destroyed node exits.** A node exits when it is shown a later config with an ID that it was not invited to.
Nodes that know another recovery with a higher epoch see no later config. They are refused, and run on as a separate cluster.

**Wrong guess: an excluded node's poll of the directory fails.** Only a failed poll, or a source that did not vote, made a node ask for the system config.
Three of eight processes were paused during the recovery. Two of them then polled only each other, and served an overwritten object for the 70 s of the test, while
every other node refused them. Now each refused address exchange is followed by that question, and all three exited within 0.2 s.
`TestExcludedVotersExitOnceTheNetworkHeals` fails without that.

**Buckets on excluded nodes.** With eight processes, three excluded nodes that were started alone kept their bucket waiting, because
a restart needs the system bucket. After `node confirm-disk` on each, they served it with the old access key.
