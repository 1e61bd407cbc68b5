# One in 1,000 objects of `c646be4` fails date conditions

Found by an independent model-run test of the upgrade. Open.

**Symptom.** 11 and 14 of 10,000 objects, each written once by `c646be4`, got 412 for `If-Unmodified-Since` with their own `Last-Modified`.

**Cause.** `c646be4` stored the clock's nanoseconds. Since `2fac5f8`, a time that ends in 999 marks a second write within one second.

**Why no complete fix exists.** Entries do not record their format. A first write of `c646be4` has a version timestamp equal to its time,
but so has a second write of `2fac5f8` whose clock read 999. The two entries are identical, and one needs 200 and the other 412. The refusal is
kept, because a wrong 200 can overwrite a later write.

**Test.** `TestFirstWriteInFormat1HasUnambiguousDate`, as an expected failure.
