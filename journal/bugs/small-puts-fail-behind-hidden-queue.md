# Small puts failed on a slow link that hides its queue

Found by repeating the tests of [small transfers](thumbnails-fail-on-slow-link.md) in virtual time.

**How it showed.** At 40 KB/s and 300 ms, three loops of 15,000-byte puts had an unknown outcome in 6 of 20 runs of 15 s. 40 loops of 1,000 bytes at 10 ms failed in 2 of 20.

**Cause.** The relay holds up to 16 KiB of each connection, as a proxy does, so no socket showed a backlog. The token request and the body each waited up to 1.5 s
in that queue, within one timeout, and hedges took much of the link.

**Tried.** Summing the backlog over the connections changed little, because most of it is not in the client.

**Fix.** After a put that has succeeded late, the client pings its node, unless that reports load. A late ping has waited on the link, so timeouts are renewed as
for a visible backlog. Meanwhile, unpaced puts are hedged 1 s later. With the ping alone, 3 of 100 runs still failed, and with both none of 200.

**Cost.** One ping in flight, while puts that total 16 KiB take over 0.5 s.

**Tests.** `TestSmallPutsCrossASlowLinkThatHidesItsQueue` and `TestSlowWritesOnAFastLinkRenewNoTimeout` in `test/bulk`.

## A token request used up its renewals

With 40 loops of 20,000 bytes at 40 KB/s, a token request failed after three timeouts in 4 of 300 runs, while the bucket's bodies kept succeeding.
Such successes now renew its timeout for up to 90 s, and none of 1,500 runs failed. Keeping the connections of lost hedges open did not help.
Test: `TestTokenRequestWaitsWhileBodiesOfItsPartitionSucceed`.
