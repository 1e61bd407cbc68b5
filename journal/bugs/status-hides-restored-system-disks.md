# The status hid two restored disks of the system bucket

Found by an independent model-run test of the operator's tools.

**How it showed.** Two of three nodes were restored and rebooted. `_system` waited, but the status said that it recovers by itself, and
`force-recover` chose a restored survivor without a warning. In the simulation, `node confirm-disk` also made such a source a voter.

**Cause.** A restored source of the system bucket does not vote as lost, so that it can take part in R12. The reports to operators and the
confirmation of a disk used that vote.

**Fix.** Reports count a known restore as a loss in every bucket, and no confirmation applies to a source with a known restore.

**Tests.** `TestStatusAdvisesForcedRecoveryOfTwoRestoredSystemDisks` and `TestConfirmationDoesNotAdmitRestoredSystemDisk` in `internal/testing/simulation`.
