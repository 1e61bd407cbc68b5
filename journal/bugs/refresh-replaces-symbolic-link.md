# `cluster refresh` replaced a symbolic link

Found by an independent model-run test of the operator's tools.

**How it showed.** The cluster file was a link. The command replaced the link, so programs that read its target kept the old addresses.

**Cause.** The atomic rename used the link's path.

**Fix.** The path is resolved first, as `get` does.

**Test.** `TestSaveReplacesTargetOfSymbolicLink`.
