# Transfers of 1 MB fail on a slow link with a deep queue

**Open.** An independent test found it. [`applications/transfers-fail-on-slow-link-with-deep-queue`](../../test/knownissues/testdata/applications/transfers-fail-on-slow-link-with-deep-queue/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: failed requests (large bodies must work down to 35 KB/s). It is related to [clients that overload their link](clients-overload-their-own-link.md), but needs neither load nor a stall.
- Trigger: no fault. One Go client with default options puts or gets one object of 1 MB, alone on a link of 50 KB/s whose queue holds 2 s, as a mobile modem's can. The script runs 24 such clients, each on its own link.
- Expected: each transfer ends after about 23 s. Got: more than half fail with `ErrUnavailable` after 95 s, and the others take 55 s or more.
- Repeated: 3 of 3 runs, with 42 of 72 transfers (13 of 36 uploads, 29 of 36 downloads), under BBR. Control: with a queue of 200 ms, the only one in journal/designs/slow-links.md, 48 of 48 end after 23 s.
- Cause: `ss` shows the one chunk on two or three bulk connections at once, each with its share of the rate. After the pacing has dropped the connections, the new handshake waits in the link's queue (inferred), so hedges start after `pacedHedgeDelay` (internal/access/dispatch/slow_link.go:34), before line 153 sees a transfer and postpones them. Nothing removes them later, because line 120 drops connections only if the limit falls, and it is 1 already. Every attempt then misses `maxTransitTime` (30 s), and the cycle repeats until `maxPacedDuration`. The error names the dial timeout of 1.5 s (internal/transport/rpc/pool.go:28), which is below the queue's delay.
- Fix: while a paced chunk has an attempt that is receiving or sending bytes, close the connections of its other attempts. Scale the paced hedge delay and the dial timeout with the measured delay of the link.
