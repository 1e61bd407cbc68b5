# DeleteObjects failed if four of its keys were written meanwhile

Found by an independent model-run test of the S3 API. It was a regression of the probe before an overwrite, and in no release.

**How it showed.** 18 of 20 requests for 1,000 keys got 500 while eight of the keys were rewritten five times a second. Nothing was lost.

**Cause.** A request has four probes. One covered all keys, and each key that changed after it took another.

**Fix.** The changed keys are left to a further round, with new tokens and one probe for all. There are up to three rounds.

**Tests.** `TestDeleteObjectsSucceedsAlthoughManyOfItsKeysChange`. `TestDeleteObjectsWithLostCloseSparesLaterWrite` now checks every round.

## Slow requests

At a round trip of 300 ms, the first round takes over 0.9 s, and 17 of 20 requests still failed. Keys that had changed since the arrival fell under the
[rule for hidden closes](abandoned-write-behind-proxy.md). That rate has not been measured since the first two rows below succeed.

| the key is written | result |
|---|---|
| before a token that the gateway has within 0.9 s | Deleted, however late. The client still waited when that version was read, so it is no later write of that client. `TestSlowDeleteObjectsReplacesOnlyWriteReadBeforeTimeout` failed without this. |
| twice after the first token, unconditionally | [Acknowledged as overwritten](racing-puts-refused-as-delayed.md). |
| otherwise | Spared, and the request gets 500. `TestSlowDeleteObjectsSucceedsBesideWriter` is an expected failure. |

**No fix covers all of the last row.** Let the gateway pause for a second before its first token, which then reads a write W. In one run, the client gave up
behind a proxy and then made W, so the key must stay. In the other, W was acknowledged before the request, by a node whose clock is a second ahead, and the client
still waits, so success must delete the key (R7). The gateway receives the same bytes in both. Only an error is right in both.

**One attempt failed** for a token that was in time. It acknowledged a write as overwritten after a single further one, which `TestDelayedPutSucceedsOnlyOnceOverwritten`
rejects: that one may be an earlier, abandoned put, which would then outlast the delete. Sources could tell the two apart if they ordered all tokens of a key.
That changes the protocol, and has had no attempt.
