# Admission policy

## Problem

A node must keep 90% of its best goodput under ten times its capacity, from clients that never back off. Accepted
requests must stay fast, other buckets must keep their share, and a brief scheduler stall must refuse nothing.

## Method

`go run ./internal/admission/loadtest` pins a server to one core. Its handler spins for 20 µs and returns 6.7 KB over
TLS. Throughout, 5,000 requests/s go to 100 *other* buckets on the same connections, and a peer sends 500/s. The overload
goes to one *hot* bucket; the figures cover 3 s after its first second.

- **A:** `-connections 64 -overload-rate 300000 -attempts 3`. Its best goodput is that of `-connections 64 -depth 4`.
- **B:** `-connections 2000 -overload-rate 220000`. Its best goodput is that of `-connections 128 -depth 1`.

The 32-core VM had a background load average of 20 to 110, and identical runs differ by up to 30%. Variants ran
alternately, three times each. Differences of 10% mean nothing here; the large ones repeated in every round. The test
does not verify that the generator kept its rate.

## Alternatives

Ranges over three runs, with the parameters of commit 59dde0c. Best goodput: A 22,700 to 29,400/s, B 13,300 to 17,500/s.

| `-policy` | Load | Served/s | Hot p99 | Other buckets served | Peer p99 | Peak memory |
|---|---|---|---|---|---|---|
| `disabled` | A | 5,400-24,000 | 2.5-3.0 s | 2-17% | none answered | 59-530 MB |
| | B | 6,900-11,800 | 2.9-3.0 s | 2-5% | 0-10% answered | 383-439 MB |
| `concurrency-limit` (512) | A | 5,000-18,200 | 2.3-3.0 s | 4-10% | 0.5-2.4 s | 74-97 MB |
| | B | 19,200-27,600 | 1.7-2.9 s | 10-12% | 0.8-2.6 s | 102-115 MB |
| `no-probe`: delay in the controller's queue only | A | 14,900-27,400 | 1.0-2.7 s | 54-90% | 0.3-1.2 s | 41-63 MB |
| | B | 500-34,200 | 2.7-2.9 s | 0-48% | 0-97% answered | 145-305 MB |
| `no-throttle`: probe, every request read and refused | A | 800-1,900 | 1.2-1.8 s | 6-17% | 0.6-0.7 s | 53-76 MB |
| | B | 2,300-3,700 | 0.4-1.0 s | 14-23% | 0.2-0.3 s | 67-77 MB |
| `default`: probe and throttles | A | 19,200-25,900 | 11-22 ms | 100% | 9-14 ms | 24-30 MB |
| | B | 12,800-15,300 | 19-32 ms | 97-99% | 21-36 ms | 65-70 MB |

Policies that refuse little can show a high count, because a backlog of seconds batches well. Their requests finish just
inside the 3 s timeout and peers wait as long, which fails quorums in a real cluster.

**The probe.** Go runs a woken worker first and polls the network last, so on a saturated core the controller's queue
stays empty and the backlog sits in socket buffers. A byte sent through a pipe waits behind every ready socket; while it
is overdue no client request starts, and the readers move the backlog into the fair queues. Its first work period adapted
to three times the last wait. That wait includes the responses of the work just done, so the loop fed itself. Now only a
wait above 8 ms lengthens one period.

**Throttles.** The wrong guess was that a refusal without allocation is nearly free. With one request per packet, reading
and refusing cost about 2 µs, more than half of it in the kernel, so ten times the capacity takes most of the core. The
first version also paused refused connections, and served 2,400/s (64 connections) and 700/s (8,000) at 400,000/s offered.
Only the sender can save the packet. So a refusal tells the caller's pool to repeat it for that bucket and method. This is
flow control in the transport, and applies whatever the retry policy above it is.

**Callers that ignore throttles** (`-ignore-throttles`) got 800 to 4,500/s in A, since each refusal provoked a retry. Pausing
them for whole throttle periods and answering only 16 refusals per period gave the figures below. The first test for such
a caller, one request read 150 ms after the throttle began, misjudged callers that obeyed whenever the poll cycle was long:
other buckets fell to 63% with a p99 of 1.3 s in B. It now takes two late requests, 100 ms apart.

## Result

Doubling the spacing of throttles, and refusing a bucket only while the whole queue is above its limit, traded some
latency of the hot bucket for goodput. The percentage compares requests per CPU-second with the best goodput of the same round.

| Load | Served/s | Of the best | Hot p99 | Other buckets served | Peer p99 |
|---|---|---|---|---|---|
| A | 18,000, 30,400, 28,400 | 105%, 106%, 116% | 36-82 ms | 99.7-100% | 13-87 ms |
| B | 21,300, 22,800, 18,400 | 95%, 95%, **73%** | 45-50 ms | 98.5-99.5% | 27-34 ms |
| A, throttles ignored | 23,300, 16,000, 17,300 | 104%, **74%**, **80%** | 0.5-1.0 s | 38-44% | 55-104 ms |
| B, throttles ignored | 21,700, 21,800, 25,200 | 109%, **89%**, 99% | 1.5 s | 31-35% | 78-187 ms |

In six runs just before the last change, every request succeeded in the third second after the overload. The first second
of an overload is worse than these figures, because detection takes 150 to 300 ms by design. A connection that ignores
throttles delays its own requests to other buckets, and its unanswered requests time out up to 3 s after the overload.

## Real nodes

One run each of `workloads/overload.toml`, reduced to 100 clients that retry at once, 51 buckets and 3,000 operations/s,
with ten times that for 6 s. Three nodes shared one core. The load average was 100 and the generator fell behind, so this
shows the direction only.

| | Succeeded per second under overload | Success in the 4 s afterwards |
|---|---|---|
| `--no-admission` | 0 to 3 | 0 to 0.1% |
| Default | 2,300 to 9,600 | 92%, 96%, 98%, 99.8% |

With 1,000 clients and 5,000 operations/s, `--no-admission` collapsed before the overload began, and the run with admission
had not ended after 110 s; the cause is not established. At 2,000 operations/s, four runs of each showed no cost of admission
beyond the noise (2,550 to 2,960 against 2,470 to 3,330 operations per core-second).

Not shown yet: the 90% target on real nodes or on a quiet machine, S3 overload, and an overload spread over many buckets.
