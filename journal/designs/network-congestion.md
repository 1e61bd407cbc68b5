# A server's defence against a congested network

## Problem

Where packets saturate a machine, [goodput fell to zero](../bugs/goodput-collapses-above-capacity.md) just above the capacity, and
[after a node's death](../bugs/node-death-collapses-survivors.md) below it. The server must prevent that with the clients of fbce5825.

Each node logged its arrivals and their transit delays five times a second. The state is bistable. At a delay of 5 ms, under a fifth of the
requests bring a ping. At 20 ms over half do, most of those also dial, and the delay passes 100 ms within half a second. From 200 ms on, TCP repeats
segments. Admission's queue stays empty, and its rule for late input (100 ms, for 300 ms) acts too late. The dial filter needed 1,500
connections, which these nodes did not have.

## Method

A 32-core VM, with 5 of its cores, and a load average of about 40 from other work. Identical runs differ by 30%, and the capacity of one
build was 450 to 920 operations a second. The set-up is that of `overload/goodput-collapses-above-capacity`. The *step* raises the load from 450
to 900 a second at once. Clients are those of aca2630d, which behave like the release's, unless stated otherwise.

## The signal

| Option | Result |
|---|---|
| Clients' transit delay alone | Not run: slow links would make a healthy node refuse others. It also reads low, since a connection that opens behind the backlog takes that for its usual delay. |
| Peers' transit delay alone | It rises first, in the traces by up to 200 ms. One slow cellmate would throttle clients. |
| The smaller of the two medians | It fell to 0 in a collapse, because a node that refuses everything gets no peer requests. |
| The smaller of the peers' median, which does not expire, and twice the clients' upper quartile (chosen) | |
| The kernel's round trip | Not tried: a quiet client's is seconds old, and includes delayed acknowledgements. |

The signal misses a backlog that is only in the node's own outgoing queue. Its peers then measure it.

## Each mechanism's gain

Mean goodput a second in the 8 s after the step, of 900 offered. Rows 1 and 2, and rows 3 and 4, ran side by side.

| Variant | Three runs |
|---|---|
| All mechanisms, and no answer to a ping that follows a request | 807, 658, 568 |
| All mechanisms (chosen) | 551, 717, 595 |
| Row 1 without the hint that delays hedges | 562, 667, 451 |
| Row 1 without the dial filter for congestion | 58, 43, 45 |

| Variant, one run each | Serves until 300 ms | Refuses from 60 ms (chosen) |
|---|---|---|
| Row 1 | 223 | 637 |
| Row 1 without the hint | 189 | 432 |

- **The dial filter and the early refusal** are each necessary. The hint gains about 15%, which is near the noise.
- **The first wrong guess** was to serve as long as possible, because a refusal costs nearly the packets of an answer. But a refusal ends the
  caller's wait before its second hedge, and stops its pings and dials for 10 s. With that variant, one of two runs of the script had no goodput for 10 s.
- **The second** was that omitting the answers to pings saves TCP's tail loss probes. It won one of three pairs, and was removed. Commit e0a81a96 holds it.
- **Suspensions of 1 s** ended before a phone's next request, and **returning 200 credits in 400 ms** renewed the congestion. Both showed in traces.
  Their replacements were not timed separately.
- Not built: throttles for connections that have sent nothing. Each costs two packets when none is free.

## Results

| | aca2630d | Now, clients of aca2630d | Now, clients with congestion control |
|---|---|---|---|
| 1.3 times the capacity: worst 5 s, as a share of the capacity | 0 | 100, 107, 69% | 85%; earlier builds 66, 76, 85% |
| The capacity that the script found | 471 | 593, 591, 545 | 906; earlier builds 1,360, 1,299, 1,259 |
| A node dies: success in the first 10 s | not repeated; 0 at fbce5825 | 100, 84, 87% | 100% (earlier build) |
| From 10 to 25 s | not repeated; 0 at fbce5825 | 100, 98.5, 98.0% | 100% (earlier build) |

The script's capacity is the load at which phones begin to dial, so a node that has stopped them can exceed it.

**Cost without overload.** Below 85% CPU or 64 connections nothing is measured or decided. Above that, hedges start 45 ms later, which
delays leaving a silent node; that was not timed. The first request of a new client may wait 1 s or fail while dials are filtered: 0.5 to 2% of the
operations failed from 10 to 25 s after a node's death. In a reconnect storm of 8,000 clients without packet costs, read p99 was 104 ms before and 109 ms after (one run each).

## Misses

- **A step from 1,600 to 5,000 a second** stopped service for 8 s, and for 2 to 4 s with congestion control in the clients (one run each). Every
  phone sends one request before it can be throttled.
- **4,000 phones, most without a connection, at 2,000 a second and 300 µs a packet** (`overload/retry-storm-restarts-survivors`) got no goodput for
  the whole storm, and for 15 s after it. Their 1,600 dials a second cost a packet each before the filter drops them. Only a client can avoid that.
- **Clients that never back off, without packet costs.** Two one-core survivors served 4,000 of them, at 8,000 operations a second, with
  `overload-one-core.toml`'s objects. The means of 10 s were 2,840, 2,030 and 2,260 a second before, and 3,170, 2,130 and 2,300 after, with lagging generators.
  That is within the noise, and the target of 90% is not shown. The loss is in the first 4 s.
- S3 requests are not limited by this signal.

## Both halves together

The scripts ran three times each at `3c35f50f`, with its clients in one process, on four or five cores of a 32-core VM.

| Case | Result |
|---|---|
| One of three nodes dies at 65% load | 98.2, 98.7 and 99.3% succeed in the first 10 s, and at least 99.9% then. |
| 1.3 times the capacity | The worst 5 s have 100, 73 and 88% of the capacity. |
| A storm of 2,000 operations a second for 75 s, beside a dead node | 770 to 960 a second succeed, and no node restarts. A fifth to a quarter succeed in the 5 s after it, and then all. |
| The clients' link stalls for 500 ms | All reads are timely from 5 s after each stall. |
