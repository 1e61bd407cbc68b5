# The CLI mishandled an unusual standard output

**Found by** an independent model-run test of the CLI.

**How it showed.** With standard output on a full disk, `put`, `rm` and `get FILE` exited 1 after their change, although exit 1 means that nothing
was stored. So did `cluster limits`, `bucket move` and the other changes with a longer result. `get KEY /dev/stdout` appended `wrote 5 B` to the body, and replaced a file that was open for appending.

**Cause.** The error of printing the confirmation was the error of the command. `get` treated `/dev/stdout` as any other file.

**Fix.** The result of a change that cannot be printed, also to a closed pipe, goes to standard error, and the exit code is 0. A note on a closed
standard error ends no command. A secret is not moved there: if neither the output nor a file has it, `key create` and `cluster recover-key`
revoke the new key and fail. The Go runtime opens `/dev/null` in place of a stream that is closed at start-up, so such a write succeeds.
`key create` without `--output` therefore refuses that device before it creates a key. `get` treats a FILE that is standard output as `-`.

**Cost.** With `--json`, exit 0 of a change no longer proves that the output is complete.

**Tests.** `TestObjectCommandsWithUnusualStandardOutput` and `TestExitCodeReportsTheChangeWhenOutputFails`.
