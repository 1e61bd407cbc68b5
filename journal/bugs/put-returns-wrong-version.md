# A put returned the version of another write

Found by a model-run check of recorded requests, and reproduced in the simulation.

**How it showed.** A put of the Go client was stored and read. Its reply was lost, and the key was overwritten twice. The put then succeeded with a
`Version` that differed from the one that the reader saw, and sorted after a later write. `reelstore put --json` printed the predecessor's version for
every put that was acknowledged as overwritten.

**Cause.** A blind write with an unknown outcome is acknowledged once a later write has replaced it, whether or not it was stored. That is linearizable, but
its version is that of its token in one case, and a position before the later write in the other.

**Fix.** A put that returns a version is acknowledged as overwritten only if all its tokens are void. Otherwise its outcome is unknown. S3 writes and deletes
return no version, and are unchanged. The command line formats the version as the Go client does. A put that a timestamped entry has overwritten sorts
directly before that entry.

That alone gave such a put an unknown outcome after a mere move, because a closed instance was valid under one config version. A source that stores the chosen entry
now remembers its writer under all versions, which also resolves conditional writes.

**Cost.** An overwritten put fails with `ErrOutcomeUnknown` if one of its attempts may have been stored and no source remembers the winner: after restarts, a split,
or tens of thousands of later writes on its nodes.

**Test.** `TestOverwrittenPutReturnsNoVersionOfAnotherWrite`. Every simulation now checks that a put and the reads of its body agree on the version.
