# A put that raced the re-creation of its bucket was refused as invalid

Found by a review, and reproduced in the simulation.

**How it showed.** A client had a write token of a bucket. The bucket was deleted and re-created, and another request of that client cached the new
config before the put was sent. The put failed with "invalid request", and stored nothing.

**Cause.** The put resolves the name again, and the token's MAC covers the old bucket's ID.

**Fix.** If the cached bucket's first version is above the version under which the token was issued, the put fails with "no such bucket".

**Cost.** None.

**Test.** `TestPutWithTokenOfDeletedBucketIsNotInvalid`.
