# An interrupted put follows the delete of the null version

**Fixed.** An independent test of fbce5825 found it, with the script `protocol/interrupted-put-follows-null-version-delete`. The
put's coordinator crashed with the only accepted copy, a delete of `null` succeeded, and the object appeared when the node
returned.

**Cause.** Without a null version, the delete wrote nothing, so the put's instance stayed open.

**Fix.** A7. The delete writes a head that repeats the key's state, unless the head that its caller has read already has a
successor.

**Cost.** One write for a delete that removes nothing. A watch reports it.

**Test.** `TestInterruptedPutDoesNotFollowDeleteOfAbsentNullVersion`, `TestRepeatedDeleteOfAbsentNullVersionWritesOnce`.
