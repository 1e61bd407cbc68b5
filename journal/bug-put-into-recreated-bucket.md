# A put that races the re-creation of its bucket is refused as invalid

Found by a review, and reproduced in the simulation. It is open.

**How it shows.** A client has a write token of a bucket. The bucket is deleted and re-created, and another request of that client caches the new
config before the put is sent. The put fails with "invalid request". Nothing is stored.

**Cause.** The put resolves the name again, and the token's MAC covers the old bucket's ID.

**Fix to make.** Remember the bucket that issued the token, and fail the put with "no such bucket" if the name resolves to another.

**Test.** `TestPutWithTokenOfDeletedBucketIsNotInvalid`, an expected failure.
