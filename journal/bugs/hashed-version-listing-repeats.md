# A listing of a hashed bucket repeated versions

**Symptom.** Seed 348824 listed three versions of one key twice. 60 further runs of that seed passed.

**Cause.** The client had learned of a split that was then aborted, and asked for both halves. The one partition answered the first request with all of its keys, so two pages held the key.
The merge sorted by key and dropped adjacent equal items. That suffices for one item per key, but not for several versions.

**Fix.** The merge takes each key's items from the first page that holds the key. `TestOverlappingHashedPagesListEachVersionOnce` fails without that.
