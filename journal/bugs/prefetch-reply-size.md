# An oversized prefetch reply closed a connection

**Found by** an independent model-run test of the Go client.

**How it showed.** For a bucket with 700 partitions and 15 KB of CORS rules, a node built a reply of 11 MB and closed the connection with all its calls.

**Cause.** The reply was bounded by count only, and the config of each partition carries the settings of its bucket.

**Fix.** The reply also ends at half a frame.

**Cost.** The client looks up the omitted configs singly.

**Test.** `TestPrefetchReplyFitsInFrame`.
