# Ctrl-C of `producer | reelstore put KEY -` stores the truncated stream

**Fixed.** An independent test of fbce5825 saw it in 4 of 700 runs, without a script.

**Cause.** The signal also kills the producer, and the end of the pipe can reach the command before its own signal does.

**Fix.** After the end of a pipe or socket, the command waits 100 ms for a cancellation before it commits. A pipe does not tell why its
writer has ended, so a signal that is later than that, or one to the producer alone, still stores what was read.

| Truncated objects, on a shared machine | Before | After |
|---|---|---|
| SIGINT to the process group, 400 runs | 1 | 0 |
| SIGINT to the producer, and 5 ms later to the command, 40 runs | 2 | 0 |

**Cost.** 100 ms for each put from a pipe. Files and the Go client are not affected.

**Test.** `TestInterruptAfterEndOfPipeCancelsPut`.
