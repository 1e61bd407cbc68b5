# Rolling upgrades

## Problem

Nodes needed equal wire versions, and the first start of a build raised the disk's format. So each of three releases stopped the whole
cluster, and none could be rolled back. A script also had no check for the next restart: `/readyz` speaks for one node, and passes while
another source of its buckets is down.

## Decisions

These were decided by reasoning, and not measured against each other.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What has a version | One number for peer messages and the disk; another for clients | One for each format: more states to test, and an operator upgrades them together anyway |
| How a caller sends its range | Four spare bits of the preamble's flags, which the proof covers. They are 0 in `3f307f1` | A longer preamble breaks released clients. With only the maximum, the server cannot log a mismatch |
| Order of a finalization | Check all nodes, raise each disk, write the system bucket | With the record first, a node that rolls back after the check runs while the new formats are on |
| An old build on an empty or restored disk | Raised nodes refuse it in the handshake, in both directions | If only the directory told it, it could start a recovery in formats that it cannot read |
| A node that is down | Finalization refuses | Its build is unknown, and it would return locked out |
| `safe-to-stop` | A check on the load reports | A lease on the right to stop would serialize several scripts, but needs expiry and an override |

A large cluster reuses a round of polls for up to 2 ms per node, and an overloaded node keeps its last report. Either could show a node as a voter
after its restart. So both commands wait for a new round, and count a node as down unless it has answered a poll that was sent after the request.

At first a node on an empty disk took the cluster version from its copy of the directory, once a second. The test stopped such a node after 0.7 s, when it
already voted, and the old build opened its disk. A node now reads the version from a quorum before it registers. Its first recoveries run concurrently with that
read, so a disk that is stopped within it can hold new formats under the old number. The other nodes still refuse an old build on it.

This release has no format above version 4, so nothing calls `Directory.GetClusterVersion` to choose one yet. The test's second build is
this source with version 5 set by the linker. It exercises the negotiation, the disk's number and the commands, and no difference in a message.

## Rule removal

| Removed | Fails |
|---|---|
| `safe-to-stop` counts voters, not nodes that are up | `TestCheckStopCountsOnlyCurrentVoters`, `TestSafeToStopWaitsForTheRecoveryOfARestartedNode` |
| Finalization refuses an older build | `TestNoRequestFailsDuringUpgradeRollbackAndFinalization` |
| A raised server refuses earlier versions | The same |
| A node on an empty disk takes the cluster version | The same |

The test under load passes without the first rule, as its recoveries are short. So did a first version of the command's test, on three nodes: the last
node restarted itself (R18) and counted as down.

The test under load makes 14 restarts on four nodes, with about 10,000 requests of Go and S3 clients. It took 15 to 18 s in four runs on a shared machine, and no request failed.
