# `get` replaced a dangling symbolic link with a file

A lead of an independent model-run test.

**Cause.** A path that could not be resolved counted as a new file.

**Fix.** `get` fails and names the link, as `cp` does.

**Test.** `TestReplaceFileKeepsDanglingSymlink` in `internal/cli`.
