# `IfVersion` held for the zero Version

Found by an independent model-run test of the Go client.

**How it showed.** A put with `IfVersion(Version{})`, as after an ignored error of `Stat`, created the key, although the zero Version names no write.

**Cause.** The protocol gives the zero version to a key that was never written, and the client passed it on.

**Fix.** The client sends a version that no write has. `IfAbsent` creates a key.

**Test.** `TestZeroVersionMatchesNoKey`.
