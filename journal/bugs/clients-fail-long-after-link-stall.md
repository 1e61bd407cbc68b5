# Go clients fail long after a stall of their own link

**Open.** An independent test found it. [`overload/clients-fail-long-after-link-stall`](../../test/knownissues/testdata/overload/clients-fail-long-after-link-stall/run) shows it, as an expected failure of `TestScripts`. [Earlier fixes](clients-overload-their-own-link.md) have failed; the one below is a suggestion.

**Kind:** failed requests.

**Trigger:** 2 app servers and 140 phones send 475 reads of 6.7 KB a second to six idle nodes. They share one FIFO link (`lib/link`) that carries twice the packets per second that the same run has measured. The link stalls for 500 ms, three times. `CAPACITY_FACTOR` changes the factor.

**Expected:** the backlog drains in about a second. The script asks that, from 5 to 10 s after a stall, 80% of the offered reads succeed within 1 s (the mean of the three stalls).

**Got:** 0% after the first stall in every run. The link stays full for 12 to 15 s, and about 1,000 reads fail with `ErrUnavailable` or `ErrOverloaded`. With a factor of 1.5, under 2% of the reads succeed for 15 s, and the mean latency is still 4.6 s after 30 s. The second stall follows the recovery closely, and does little harm, probably because the hedge delays are still high.

**Repeated:** 4 of 4; the control passed 1 of 1, and `http` 2 of 2.

**Control:** without the stalls, 100%. With the argument `http`, the same clients read the same objects over the same stalling link with `net/http`, without retries: 100% after each stall. So the link permits a pass. Below a factor of 2 it may not: at 1.5, `net/http` also stays at 50%.

The limit must be on packets. On a link that is limited in bytes (`tbf`, factors 1.25 and 1.5), reads took about 1 s for 5 to 15 s, but none failed.

**Cause:** as in `journal/bugs/clients-overload-their-own-link.md`. In the first 5 s the clients dial 160 times a second, against none before and 30 for `net/http`. The first hedge is outside the retry budget (`internal/access/dispatch/hedging.go:108`), an empty budget only delays an attempt (`retry.go:102`), and `mayDial` (`dial_budget.go:29`) lets a client dial whenever its pings are late. Only a node's refusal stops this, and idle nodes refuse nothing.

**Fix (untested):** when the answers of all nodes are late together, treat the delay as local: send no hedge, ping or dial until a newer request has been answered. Keep the connections that are merely late.
