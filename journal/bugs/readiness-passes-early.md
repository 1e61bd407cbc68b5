# `/readyz` passed although the node's copies did not vote

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A rolling restart that was gated on `/readyz` went on to the next node in three cases, and so stopped buckets or lost a second disk.

| Case | Cause | Fix |
|---|---|---|
| A source of the system bucket starts on an empty disk | Its first poll could read its own empty feed. It then knew no bucket, and counted no recovery. | A node that was not registered at its start needs one refresh of the directory from a quorum. |
| A restarted node reaches no peer, as with a wrong secret | The check read only the local disk. | A copy counts until a peer has confirmed its config (R11). A source of the system bucket must have read another source's feed. |
| A recovery keeps failing | Such copies were left out after 10 s, so that one waiting bucket did not take a node out of a load balancer. | `/readyz` counts them. |

**Cost.** One check cannot serve both purposes. A load balancer must now ask `/readyz?exclude=waiting`, which leaves those copies out.

**Tests** in `internal/testing/simulation`: `TestWipedSystemSourceIsNotReadyBeforeItsCopiesVote`, `TestRestartedNodeThatReachesNoPeerIsNotReady`,
`TestWaitingBucketKeepsItsNodeUnreadyButInService`. The last replaces a test that required the third case.
