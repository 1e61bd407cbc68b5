# A browser's DeleteObjects that names a key twice always gets 500

**Open.** An independent test found it. [`clients/browser-delete-of-repeated-key-always-fails`](../../test/knownissues/testdata/clients/browser-delete-of-repeated-key-always-fails/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: failed requests, without a fault or another writer; minor.
- Trigger: a browser that cannot be probed (same origin, or plain HTTP) sends a DeleteObjects with a repeated key to a bucket with versioning. One probe also failed with a key beside one of its version IDs, even without versioning.
- Expected: 200, which other clients get. Got: 500 on each of five attempts, and each adds a delete marker.
- Repeated: 3 of 3. Control (two different keys): passes.
- Cause: the second delete finds that the first has changed the key, and is deferred (`internal/s3/delayed_write.go:96`). A browser has no second round (`internal/s3/delete_object.go:162`).
- Fix: run the targets of one key in sequence, and do not count the request's own writes as changes.
