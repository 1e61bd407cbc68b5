# A small object cannot be read by its version ID on a slow link

**Open.** An independent test found it. [`applications/version-download-fails-on-slow-link`](../../test/knownissues/testdata/applications/version-download-fails-on-slow-link/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: failed requests, C11 (`Timeout` stretches on slow links, and bodies work down to 35 KB/s).
- Trigger: no fault. A Go client with default options, on a link of 50 KB/s, calls `Get` with `VersionID` for an object of 250,000 bytes.
- Expected: the body, as without `VersionID`. Got: `ErrUnavailable` after 3 to 9 s, on every attempt.
- Repeated: 9 of 9 downloads in 3 runs. Control: the same object without `VersionID` arrives in 10 to 19 s.
- Cause: the reply of `MethodGetVersion` carries the whole inline body, also for a range (internal/access/dispatch/object_versions.go:74), and is hedged. That method is not among the paced ones (internal/access/dispatch/slow_link.go:84), so `dropSlowResponses` never restarts it as a bulk transfer.
- Fix: give `MethodGetVersion` the download link unless `IsHeadOnly` is set, and let its request name the range.
