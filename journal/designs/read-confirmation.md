# The read confirmation

Problem: R4 asks one peer for the key's version on every read. What does that cost, and is there a cheaper safe form?

Each variant was a throwaway edit of `ff55f82`, run by `benchmarks/compare` in three alternating rounds: 64 closed-loop
clients, 6.7 KB, Zipf 1.0. The two unsafe ones were never committed.

| variant | edit | GET/s | per core-second |
|---|---|---|---|
| **one batch in flight per peer** | none | 71,400 (62,200-82,600) | 14,400 (12,300-17,200) |
| a message per read | `addWaiter` always sends | 65,700 (59,200-73,400) | 12,200 (11,000-13,200) |
| one query per distinct key of a batch | `sendBatch` removes duplicates | 79,100 (70,700-87,400) | 16,100 (14,600-17,600) |
| bound of a feed position that confirms a whole batch (unsafe) | the query has no key, the peer looks nothing up, and any answer confirms | 73,600 (69,200-93,200) | 15,200 (14,100-19,800) |
| bound of read leases (unsafe) | `StartRead` answers at once | 130,100 (124,900-145,500) | 26,200 (24,700-31,700) |

On the 94:6 mix the lease bound gave 100,700/s (100,000-103,200) and 16,500 per core-second, against 54,100
(53,600-56,100) and 9,900.

## Decision

The batched query stays.

- The cost is the round trip and its wake-ups, not the peer's lookup. Even a feed position that always matched is within
  the noise, and a real one would need a fallback whenever a write is in flight. Only that bound was built.
- Removing duplicate keys has the higher median, but the ranges overlap widely. It was not tried with a viral key, where it
  should matter most.
- Leases would be worth 1.8x, and would meet the target of twice SeaweedFS on the mix. They trust clocks, and a silent
  holder stalls writes until its lease ends, so they cannot be the default.

The guess beforehand was that batching made the confirmation nearly free. With 64 clients over six peer links a batch is
small, and batching gains only 18% per core-second.

## Multiplexed load

Throwaway edits of the code that became `177b61f`, with the event loop's spinning off so that CPU time measures work. 8 app servers
offered 100,000 operations/s (94:6, TLS, 35,000 objects) for 3 s, in three alternating rounds.

| variant | per core-second | read p50, ms | read p99, ms |
|---|---|---|---|
| **batches of 16 or more are pipelined** | 18,300 (13,100-18,900) | 3.3 (3.1-332) | 13.1 (11.1-infinite) |
| one batch in flight | 18,700 (18,500-19,600) | 3.5 (3.1-3.7) | 12.8 (12.0-13.6) |
| one query per distinct key | 18,500 (17,800-19,100) | 3.1 (3.0-3.5) | 12.3 (8.8-13.4) |
| bound of a feed position: one query per batch (unsafe) | 19,100 (18,900-20,400) | 2.8 (2.5-2.9) | 10.4 (8.8-14.6) |
| bound of read leases (unsafe) | 19,800 (18,700-20,300) | 1.4 (1.3-1.6) | 7.0 (6.4-11.8) |

Here the confirmation costs at most 8% of the CPU time, but over half of the median latency. No safe variant differs beyond
the noise. Pipelining stays for its slightly lower median, which is weak evidence. Its worst run, the first on a fresh
machine, failed 15% of the requests; the cause is not known.
