# Clients of 3f307f1 exceed a byte quota without bound

**Open.** An independent test found it. [`applications/old-client-exceeds-quota`](../../test/knownissues/testdata/applications/old-client-exceeds-quota/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: broken promise, Q2 and Q4 (the excess is bounded by the writes in flight), with U1 (clients need no upgrade).
- Trigger: no fault. A client of 3f307f1 overwrites existing keys with larger bodies of up to 256 KiB, one at a time. The script builds that release's command line from the checkout's history; its Go client shares the code.
- Expected: a refusal at 1 MiB. Got: all 200 overwrites succeed, and the bucket holds 50 MB. While a bucket is below its quota, such a client's first large body passes too. Where the quota does refuse it, the client retries the unknown code 19 until its timeout.
- Repeated: 3 of 3. Control: the current client is refused at the fifth overwrite.
- Cause: the quota relies on `TokenRequest.Size` (internal/quorum/coordinator/quota.go:29), which an earlier client omits. Its growth is then 0 minus the old object's size, so every overwrite counts as shrinking. Nothing compares that size with the entry of the put, so any native client can declare 0.
- Fix: bind the size to the token, and check the quota at the put if the entry is larger than declared.
