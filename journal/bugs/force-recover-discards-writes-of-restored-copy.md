# `force-recover` discarded writes that a running, restored copy held

Script: `maintenance/force-recover-discards-writes-of-restored-copy`. An independent test of `fbce5825` found it.

**Cause.** The survivor synced only from intact copies. Anti-entropy also reads restored ones, so the result depended on how long the operator had waited.

**Fix.** It also syncs from a restored copy that has content and does not predate a forced recovery. Such a copy still does not count towards the majority that decides accepted values. The statement now names a command that would recover without loss, as the guide says.

**The same mistake.** Four tests for an empty copy counted only current objects, so a copy with only noncurrent versions could lose against an empty or outdated one. They share `CopyReport.HasContent`.

**Cost.** A restored copy with a damaged body that no other copy has makes the command ask for `--survivor`.

Tests: `TestForcedRecoveryKeepsWritesOfRestoredCopy`, `TestCopyWithOnlyNoncurrentVersionsIsNotEmpty`.
