# `get` failed for a long file name

Found by an independent model-run test of the command line.

**How it showed.** `get KEY FILE` failed if the name of FILE had 240 characters.

**Cause.** The temporary file had that name plus a random suffix, which exceeded 255 bytes.

**Fix.** Its name no longer depends on FILE.

**Test.** `TestReplaceFileAcceptsTheLongestName`.
