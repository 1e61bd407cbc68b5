# Chunks on slow links

A transfer has up to seven chunks in flight, each with up to two hedges, and each chunk had 3 s. On a phone's link they shared the
bandwidth and all timed out.

| Option | Result |
|---|---|
| Longer timeouts for all chunks | Not built. An outage would take as long to report, and nodes queue such requests for longer. |
| Slow start for each client | Not built. One chunk alone takes 8 s at 1 Mbit/s, and fast clients would pay for it. |
| One chunk at a time once a chunk has timed out on a busy link | With a timeout of 10 s, 24 MiB at 16 Mbit/s took 28.5 s to download, against 18.4 s before. |
| The same after 1.5 s, until a chunk's request reaches 12 MiB/s | By reasoning, a client of a cluster with slow disks would never leave that state. |
| **The same, until a chunk's transit is short** | Chosen. |

The bulk connections are closed on entering the state, because the server would still send every queued response.

The CLI ran with `--timeout 3s` in its own network namespace, behind `tc tbf` in both directions with a queue of 200 ms and no added
delay. One run each, on a busy machine. The last column is the size divided by the rate.

| Link | Size | Before: put; get | After: put; get | Limit |
|---|---|---|---|---|
| 1 Mbit/s | 3 MiB | both fail | 28.4 s; 28.2 s | 25.2 s |
| 4 Mbit/s | 8 MiB | both fail | 24.1 s; 19.3 s | 16.8 s |
| 16 Mbit/s | 24 MiB | both fail | 14.0 s; 13.9 s | 12.6 s |
| 64 Mbit/s | 96 MiB | 18.4 s; fails | 15.7 s; 15.2 s | 12.6 s |

## What remains

[Later fixes](../bugs/transfers-on-slow-links.md) pace at any rate, and cover bodies up to 256 KiB.
Outside Linux the client does not see the kernel's send queue, so it may take an upload for finished too early.
