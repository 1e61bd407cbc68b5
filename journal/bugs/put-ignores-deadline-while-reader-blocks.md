# `Put` outlasts its context and `Client.Close` while its reader blocks

**Open.** An independent test found it. [`applications/put-ignores-deadline-while-reader-blocks`](../../test/knownissues/testdata/applications/put-ignores-deadline-while-reader-blocks/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: hang, C12 (`Close` fails the calls in flight), and client.md ("Use a context deadline where you need a hard limit").
- Trigger: no fault. The body stalls, as the request body of a phone that has lost its signal does in an upload handler. After 1 s the context's deadline passes, or the application calls `Close`.
- Expected: `Put` returns at once with `ErrRefused`. Got: it returns only when the reader does, after 20 s in the script, and never if the reader stays blocked. A shutdown that waits for its uploads hangs.
- Repeated: 3 of 3, in both variants. Control: with stalls of 200 ms, `Put` returns after 1.0 s.
- Cause: `readChunk` (internal/access/dispatch/upload.go:168) reads on the caller's goroutine, and the context is tested only between chunks. It is not even tested between reads, so a slow body delays the return until 1 MiB has arrived. The command line avoids this with `runUntilCancelled` (internal/cli/object_put.go:67); package client does not.
- Fix: read on another goroutine and abandon it, with its buffer, when the context ends. Test the context between reads in any case.
