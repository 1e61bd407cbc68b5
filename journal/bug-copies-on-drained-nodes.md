# Buckets were created on drained and removed nodes

Found by independent model-run tests of the operator's commands.

**How it showed.** Buckets that were created just after `node remove`, or through a gateway that had been paused, had sources on
the removed nodes. When the operator destroyed those nodes, acknowledged objects were lost. After two disks had been replaced,
5 to 13 of 64 new buckets named both old incarnations and never served.

**Cause.** A creation took the nodes' records from the gateway's copy of the directory. A drain of an empty node ended at once.
A paused placer could start a move or a split onto a released node in the same way.

**Fix.** A fresh read alone leaves a window, because the pause can follow it. A check after the write comes too late, because the
bucket is then visible. So a creation reads the name, records an intent, reads the nodes' records from a quorum, and writes the
name conditionally. A drain writes the node's record, and then rewrites each name with an open intent, which makes that write
fail or completes it. `node remove` of a stopped node goes through a drain too. The creation also asks the nodes for their
incarnations, and chooses other nodes unless a majority answers.

Before a pending source becomes a voter, the proposer records the config and then reads the destinations' records. It aborts the
move or the split if one is draining or removed.

**Cost.** A creation takes one more write and three more reads of the directory, and a round trip to its nodes. Each name keeps an
intent in every node's copy. A creation on named nodes is refused if two of them are down. None of this was timed.

**Left open.** Moves work while the system bucket is down, and then rely on the destination's own copy. A destination that was down
during its drain, and returns while it cannot reach the system bucket, can therefore complete a move that a paused placer starts.
The rebuild of a forced recovery has no pending step, and so no such check. The placer moves these copies away again.

**Tests.** `internal/simulation/drained_node_test.go`. `TestCutOffDrainedNodeCompletesNoMove` is an expected failure for the open move.
