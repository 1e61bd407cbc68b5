# DeleteObjects failed if four of its keys were written meanwhile

Found by an independent model-run test of the S3 API. It was a regression of the probe before an overwrite, and in no release.

**How it showed.** 18 of 20 requests for 1,000 keys got 500 while eight of the keys were rewritten five times a second. Nothing was lost.

**Cause.** A request has four probes. One covered all keys, and each key that changed after it took another.

**Fix.** The changed keys are left to a further round, with new tokens and one probe for all. There are up to three rounds.

**Left open.** At a round trip of 300 ms, the first round takes over 0.9 s, and 17 of 20 requests still failed. The changed keys then fall under the
[rule for hidden closes](bug-abandoned-write-behind-proxy.md): a proxy answers the probe, so the gateway cannot tell this request from an abandoned one.
`TestSlowDeleteObjectsSucceedsBesideWriter` is an expected failure.

**Tests.** `TestDeleteObjectsSucceedsAlthoughManyOfItsKeysChange`. `TestDeleteObjectsWithLostCloseSparesLaterWrite` now checks every round.
