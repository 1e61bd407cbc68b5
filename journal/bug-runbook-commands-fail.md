# Commands of the recovery runbook failed

**Found by** an independent model-run test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a reboot at new addresses, `cluster refresh` failed, so no command could end the wait. | It needed a quorum of the directory. | It falls back on the node's copy and on the claimed addresses, which `node list` now shows too. | `TestAddressesAreListedWhileTheSystemBucketWaits` |
| `force-recover _system` asked for more nodes, and could not use them. | Destinations came from the node records, which need the system bucket. | An unregistered node announces itself to that bucket's sources once a second. | `TestForceRecoverRebuildsTheSystemBucketOnUnregisteredNodes` |
| `node drain` did not replace a destination of a rebuild. | Only a dead or stalled one was replaced. | A draining one is too. | `TestDrainReplacesDestinationOfForcedRecovery` |

## What remains

`force-recover` of another bucket fails while the system bucket is down, although the runbook said that it works
(`TestForcedRecoveryWorksWithoutSystemBucket`, an expected failure). The error and the runbook now say what to do.

The command must know whether the survivor has missed a split. Asking every known node instead of the directory is not as safe.
Let the survivor's side be cut off from a majority of the system bucket. On the other side three nodes join, the bucket splits to
them, and the two other parent sources die. Nothing on the survivor's side differs from a run without that split, so a config
forced there would override a healthy child and its acknowledged writes. Only a quorum of the directory tells the two runs apart.
