# A restore skips a key whose noncurrent version has changed

**Fixed.** An independent test of fbce5825 found it, with the script `combinations/restore-skips-key-after-old-version-changes`.
The restore exited 0, and the key stayed deleted.

**Cause.** Every rewritten head got the current state version, and so counted as a newer write. A version that was deleted between
the listing and its copy was also counted as one.

**Fix.** A head that keeps the current version keeps its base's state version. A version that has gone fails its key.

**Cost.** None.

**Test.** `TestChangeOfNoncurrentVersionDoesNotMakeRestoreSkipKey`, `TestRestoreFailsIfItsVersionIsDeletedAfterListing`.
