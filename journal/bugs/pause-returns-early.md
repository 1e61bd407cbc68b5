# A paused test node still answered

Found by CI on a busy machine: in `TestResumedGatewayKeepsSplitBucketPrivate`, a request to a paused node succeeded.

**Cause.** `PauseNode` returned once SIGSTOP was queued. The other threads of a process run until one thread has handled that signal.

**Fix.** `PauseNode` waits until the kernel reports the stop. No test changed.

**Test.** `TestPausedNodeHasNoRunningThread`.
