# An acknowledged delete of the null version leaves the object

**Fixed.** An independent test of fbce5825 found it, with the script `protocol/null-version-delete-leaves-object`. A conditional
put or a metadata copy raced the delete, and both succeeded. DeleteObjects had the same race.

**Cause.** A read resolved `null` to an ID. If another null version had replaced it, the change found nothing and reported
success.

**Fix.** A7. The coordinator resolves `null` again in the key's turn, and refuses if it selects another version. The caller then
reads and tests its condition again. [The design](../designs/selected-versions.md) has the options.

**Cost.** None without a race.

**Test.** `TestDeleteOfNullVersionSelectsItsReplacement`, `TestBatchDeleteOfNullVersionRemovesResultOfConcurrentConditionalWrite`.
