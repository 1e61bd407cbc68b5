# Commands of the recovery runbook failed

**Found by** an independent model-run test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a reboot at new addresses, `cluster refresh` failed, so no command could end the wait. | It needed a quorum of the directory. | It falls back on the node's copy and on the claimed addresses, which `node list` now shows too. | `TestAddressesAreListedWhileTheSystemBucketWaits` |
| `force-recover _system` asked for more nodes, and could not use them. | Destinations came from the node records, which need the system bucket. | An unregistered node announces itself to that bucket's sources once a second. | `TestForceRecoverRebuildsTheSystemBucketOnUnregisteredNodes` |
| `node drain` did not replace a destination of a rebuild. | Only a dead or stalled one was replaced. | A draining one is too. | `TestDrainReplacesDestinationOfForcedRecovery` |

**Open.** `force-recover` of another bucket [needs the system bucket](forced-recovery-needs-system-bucket.md).
