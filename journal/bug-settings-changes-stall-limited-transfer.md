# Changes of settings stall a transfer with a bandwidth limit

Found by an independent model-run test of moves and splits. Open; no fix has been tried yet.

**How it showed.** With `--bandwidth 1MiB` and an ACL change every 0.4 s, a move, a split or a refill of 9 MB stopped after the limit's burst.
It ended 3 to 8 s after the last change. No data was lost.

**Cause.** A batch waits for the limit, and then fetches under the config version from before the wait. If the wait exceeds the interval between versions,
each fetch is redirected (R3). The retry reserves the bytes again, and waits again.

**Test.** `TestLimitedTransferContinuesAcrossChangesOfSettings`, an expected failure.
