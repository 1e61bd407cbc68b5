# A copy of the null version to its own key destroys a put

**Fixed.** An independent test of fbce5825 found it, with the script `protocol/null-version-self-copy-undoes-write`. With
versioning suspended, the copy and a racing put both succeeded, and the key had the old body.

**Cause.** The copy of a named version was written blindly, which is safe only if no write can replace that version.

**Fix.** The copy is conditional on the head under which its source was read, and starts again after a conflict.

**Cost.** One more read. Such a copy gets 409 if its key changes during each of eight attempts.

**Test.** `TestCopyOfNullVersionToItsKeyDoesNotUndoConcurrentWrite`,
`TestCopyOfNoncurrentNullVersionTestsConditionsOnCurrentObject`.
