# `put -` ignored the first SIGTERM

A lead of an independent model-run test. `get` and `ls` did the same while their output was blocked.

**Cause.** The first signal only cancels the command's context, which does not interrupt a read or write of a pipe.

**Fix.** These commands stop waiting for the transfer when their context ends. An interrupted `put` does not write its entry.

**Test.** `TestSignalEndsCommandWithBlockedStandardStream` in `internal/cli`.
