# A new cluster ID after a forced recovery of the system bucket

A forced recovery of `_system` could be overridden by nodes that it had not asked: two old sources that returned, or a second recovery with a later clock.
Each earlier fix ordered one more pair of histories, by epochs and then by clocks, and the next test found another pair.

| Option | Result |
|---|---|
| Order the two histories by epoch | In use before. It fails when the node that was given up has the higher epoch, and no answering node knows that. |
| Keep a list of the destroyed nodes | Not built. It omits the nodes that no answering node knows, and a backup of a node that has answered. |
| Draw a new cluster ID (chosen) | Every node that did not take part is refused in the handshake, whatever it holds. No comparison is needed. |

The nodes cannot change their ID at one instant. Each that answers first stores an invitation to the new ID, and adopts it at its first contact with a node that has it.
A command that fails after the invitations changes nothing.

An independent model-run test found two defects. A node that had answered two recoveries, and restarted before it stored the first config, exited as if it had been given up; it now follows the chain of invitations.
Sources restored from before a recovery followed only each other, and never met the new ID; they now ask other nodes.

**Cost.** A destroyed node, or a backup from before the recovery, rejoins only with an empty data directory.

**What stayed.** The expectation was that announcements, the suspension of keys and the wait for the write-back could be deleted, since every node now answers.
They are still needed for a node that stops between its answer and its write-back.

**Tests.** `TestDestroyedNodesWithHigherEpochDoNotOverrideRecovery` and the other scripted tests of `_system`. The seeds do not force `_system`.
