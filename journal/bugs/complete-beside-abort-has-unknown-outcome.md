# A Complete that loses to an Abort gets 500, without any fault

**Open.** An independent test found it. [`core/complete-beside-abort-has-unknown-outcome`](../../test/knownissues/testdata/core/complete-beside-abort-has-unknown-outcome/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

`leads.md` lists this as seen. This is its script and cause.

- **Kind:** wrong status; no data is lost.
- **Trigger:** no fault. A Complete races an Abort of its upload, while another client writes the key.
- **Expected:** Abort gets 204 and Complete 404 `NoSuchUpload`. **Got:** 204 and `500 InternalError`, "upload ... is decided, but writing its object failed: no such upload". That says that the object may still appear, although the Abort has succeeded.
- **Repeats:** 2 of 2 runs, in about 2% of the races, on one core. The record checker also met it twice.
- **Control:** the other client writes another key. None of 2,365 Completes got 500.
- **Cause (read):** the decision loses its base to the other write, and the Abort reopens the upload and deletes its record. `Complete` (`internal/s3/multipart/complete.go`) still has `isDecided` set when `readUpload` returns `ErrNoSuchUpload`, so it wraps that in `createUnfinishedError`. `finishDecision` (`decision.go`) treats the same result as a failed read.
- **Fix:** in both places, pass `ErrNoSuchUpload` on. A completed record stays for an hour, so a record that is absent sooner was aborted, unless the sweeper has discarded an expired decision.
