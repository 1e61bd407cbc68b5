# Truthful confirmations leave a bucket that is being rebuilt waiting for good

**Open.** An independent test found it. [`operator/confirmed-disks-leave-rebuild-waiting`](../../test/knownissues/testdata/operator/confirmed-disks-leave-rebuild-waiting/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: outage.
- Trigger: during the rebuild after a forced recovery, the operator stops all nodes, copies their directories, starts them, and confirms each disk, the survivor's first. `--bandwidth` stands for a large bucket, and is lifted afterwards.
- Expected: the bucket serves once every disk is confirmed.
- Got: every `confirm-disk` succeeds, but the bucket refuses all requests 70 s later. The status says that both destinations have lost their disks, and advises another forced recovery.
- Repeated: 3 of 3. Control (the survivor is confirmed last): the bucket serves.
- Cause: the survivor is the whole old set, so once confirmed it alone chooses a config that marks both unconfirmed destinations `IsLost`. `checkRecoverable` (`internal/control/reconfig/recovery.go`) tests only the old set. No confirmation clears `IsLost`, the new set has neither a majority of voters nor a recovery quorum, and a rebuild cannot be aborted.
- Fix: in a rebuild, let a destination recover from the survivor alone, which is in every quorum. Or make `checkRecoverable` test the new set too.
