# `bucket verify` passes copies with two configs under one version

**Fixed.** An independent test of fbce5825 found it, with the script `suspected/verify-misses-forked-config-history`. Two nodes
were restored from backups and confirmed, and the third returned with another config of version 2.

**Cause.** The command did not list the history, whose checksums differ between releases anyway.

**Fix.** It lists the history, and fetches, decodes and compares the entries whose checksums differ. The verification of a move
still ignores them: an entry of the history cannot be written again, so the move could never commit.

**Cost.** One request for each copy and differing entry. A node of fbce5825 sends no entries, and is left out of this comparison.

**Test.** `TestVerifyComparesDecodedConfigHistory`.
