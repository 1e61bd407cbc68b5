# A crash postponed the erasure of deleted objects

Script: `durability/crash-postpones-erasure`. Found by an independent model-run test of fbce5825.

**How it showed.** With `erase_deadline = 1h` and a crash after 35 minutes, the body was still in the log after 70 minutes. The metric showed 36.

**Cause.** A segment's `deadSince` is only in the index, which a quiet node may not flush for months. The replay set it to the time of the start.

**Fix.** Maintenance flushes the index once a `deadSince` has been unflushed for a ten-thousandth of the deadline. A replay uses the modification time of the newest segment, so downtime counts too. A crash loses at most that delay and one interval of maintenance: under 6 minutes of 30 days.

**Cost.** At most one more flush of the index in 4.3 minutes at the default deadline, and only after a segment's first dead body.

**Not covered.** A rebuild of the index still starts the time again, at the log's last write. A delete under a clock that is ahead is erased late if the error is between one and two thirds of the deadline (reasoned, not run).

**Test.** `TestCrashDoesNotPostponeErasure`.
