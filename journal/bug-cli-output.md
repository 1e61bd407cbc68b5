# The CLI mishandled an unusual standard output

**Found by** an independent model-run test of the CLI.

**How it showed.** With standard output on a full disk, `put`, `rm` and `get FILE` exited 1 after their change, although exit 1 means that nothing
was stored. `get KEY /dev/stdout` appended `wrote 5 B` to the body, and replaced a file that was open for appending.

**Cause.** The error of printing the confirmation was the error of the command. `get` treated `/dev/stdout` as any other file.

**Fix.** A confirmation that cannot be printed, also to a closed pipe, goes to standard error, and the exit code is 0. That covers every command
whose result is one line. `get` treats a FILE that is standard output as `-`.

**Cost.** With `--json`, exit 0 no longer proves that the output is complete.

**Test.** `TestObjectCommandsWithUnusualStandardOutput`.

**Open.** A change with a result of several lines still fails with its output. That test shows it for `cluster limits`, as an expected failure. No fix has been tried.
