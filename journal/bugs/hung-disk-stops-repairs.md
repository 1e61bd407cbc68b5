# A node whose disk hangs stopped repairs

Found by independent model-run tests of the operator's commands, which blocked one node's fsyncs.

**How it showed.** If that node ran the placer, a dead node's sources were never replaced, and `node drain` hung. Otherwise each
repair in its zone went to it and was aborted, 11 times in 70 s with a `dead_timeout` of 5 s.

**Cause.** Load reports need no disk. So the node counts as up and, once its lagging copies are replaced, as the emptiest. Its
polls also renew its lease, while its pass waits for the local install of its own proposal.

**Fix.** While one commit has lasted 20 s, the node answers polls with an error, and so counts as down. It also gives up the
placer's lease, and takes none.

**Cost.** A node whose disk stalls for 20 s is shown as down until that commit ends.

**Tests.** `internal/testing/simulation/hung_disk_test.go`.
