# A forced recovery repeated an epoch

Found by an independent model-run test of forced recoveries from backups. Fixed, unless a wrong clock reverses the two recoveries.

**Symptom.** The survivor was restored from a backup that preceded an earlier forced recovery of `_system`, or the upgrade that
[raised the epoch](../../internal/control/reconfig/legacy_force.go) after one. All nodes that knew that epoch were down during `force-recover _system`. When they returned,
they wrote nothing back, and every key got 503. After a drain of the named nodes, a revoked key was accepted, and later keys and buckets were unknown.
Another bucket that was forced twice in this way repeated its epoch too.

**Cause.** `ForceRebuild` added constants to the survivor's epoch and version, so one backup always gave the same two numbers.

**Fix.** A forced epoch also exceeds the bucket's age in seconds, and the version rises by 10^6 per epoch. The second recovery is then an ordinary later one.
Whatever the clock says, both numbers rise at least as far as before, and skip the epoch that the upgrade raises.

- Epochs above 1,024 take 2^32 values of `cas_count` instead of 2^40, and 10^7 first versions instead of 10^9. Stored versions keep their meaning.
  Ages count up to 68 years, and config versions stay below 2^53 for 25.
- Concurrent commands no longer share a version. Each sends the survivor its base, and the survivor refuses if it has installed a forced config since.

**Open.** If the second command's clock is not a second past the time of the first, the first recovery can outrank the second when its nodes return.
The same holds if the clock is behind the bucket's creation time. No choice at the time of the command can prevent that: with the same backup,
the same reachable nodes and no later time, the second command has no input that shows it to be the second. A random epoch would be distinct, but lower in half of the cases.
A mark outside the data directory is on tmpfs, and is gone with the machine. Untried: nodes refuse a config that does not descend from theirs, and an operator chooses
one. That needs a config's ancestry, which its fixed encoding lacks.

**Cost.** A config version has about 14 digits after the forced recovery of a bucket that is a year old, and 15 in a bucket that is created after one of `_system`.
A bucket that takes a lost name starts above the lost one unless that was forced under a clock that was ahead by over nine times the length of the system bucket's previous epoch.

**Tests.** `repeated_epoch_test.go` in `internal/testing/simulation`, and `epoch_test.go` in `internal/model/routing` and `internal/model/object`.
`TestSecondSystemRecoveryWithEarlierClockRestoresRevocation` shows the open case as an expected failure.
