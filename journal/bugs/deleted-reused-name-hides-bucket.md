# A deleted bucket hid the one whose name it had reused

Found by an independent model-run test of [the renaming](upgrade-keeps-reused-name.md).

**Symptom.** c646be4 lost a name in `force-recover _system`, and created it again. After the second bucket's deletion, the first gave 404. Two reboots later it took the name.

**Cause.** A deleted bucket cannot choose a first version, so only config versions ordered the two. They rise with every restart.

| option | result |
|---|---|
| A live root yields to a deleted one with a later creation time, or at least its version (3b324e3) | A third bucket with the name got 404 for 5 of 24 names. The order of three roots was cyclic. Reverted. |
| Keep comparing pairs of live roots, and add a case for deleted ones | By reading, a deleted root between two live ones keeps them from ever being compared. |
| Check the record only while another root hides this one | By reading, the seal raises the version, so a root can stop being hidden halfway through its renaming. |
| The name's record decides, for every live root of disk format 1 | Chosen. It adds no order, so it has no cycle, and it replaces the comparison of pairs. |

**Fix.** In a cluster whose system bucket was forced, the sources of each such root read its name once. The owner chooses first version 1, and any other is renamed.
Two further changes make that result stable:

- The write-back of the directory used to replace the record with whichever root had the higher version. It now does so only for an ordinary successor of a deleted owner.
  After a wrong clock such a successor is renamed needlessly, and keeps its data.
- A renamed root may have a higher version than the owner, so a node's copy now releases its former name.

**Cost.** One read of the directory and one config version for each bucket of disk format 1, once, and only after a forced recovery of the system bucket.

**Tests.** `deleted_reused_name_test.go` in `internal/testing/simulation`.
