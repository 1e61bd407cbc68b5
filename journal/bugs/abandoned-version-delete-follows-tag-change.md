# An abandoned delete of a version follows a change of its tags

**Fixed.** An independent test of fbce5825 found it, with the script `protocol/abandoned-version-delete-follows-tag-change`. A
paused gateway deleted a version that its client had tagged after it gave up the delete. A delayed `DeleteVersion` of the Go
client could do the same.

**Cause.** The delete assumed that nothing can change a version with an ID, so it neither checked its client nor named a head.

**Fix.** A7. The gateway checks its client if the version has ever been changed, and the coordinator refuses the delete if it has
changed since the caller's read. The repeated ACL of a noncurrent version is now written too. [The
design](../designs/selected-versions.md) has the options.

**Cost.** The Go client reads before each `DeleteVersion`. An S3 delete of a changed version probes its client.

**Test.** `TestDeleteOfVersionChecksClientIfItMayUndoLaterWrite`, `TestLateDeleteOfVersionIsRefusedOnlyAfterChangeOfThatVersion`,
`TestLateDeleteOfVersionDoesNotFollowRepetitionOfItsACL`.
