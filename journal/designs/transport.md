# Transport

## Problem

A 6.7 KB response costs little to encrypt and much to send: with one request in flight per connection, system calls were
60% of the server's profile (the write alone 46%) and TLS encryption 12%. The transport must batch when it can, add no
goroutine switch when it cannot, and hold 15,000 connections in little memory.

## Method

`go run ./internal/admission/loadtest -work 0 -normal-rate 0` (in commit `43d52c3`) with the server on one core, over loopback. The background
load average was near 50, so the figures are thousands of responses per CPU-second of the server, for three alternating
runs. Each variant changes one line.

| Variant | `-connections 64 -depth 1` | `-connections 8 -depth 64` |
|---|---|---|
| Chosen: the responder writes if no other call is outstanding, otherwise a goroutine writes after a yield | 63, 68, 48 | 170, 172, 143 |
| A goroutine always writes | 54, 58, 41 | 204, 214, 173 |
| The responder always writes | 40, 54, 54 | 84, 108, 83 |
| `syscall.Syscall` instead of `RawSyscall` | 66, 65, 48 | 208, 191, 129 |
| `-plaintext` | 71, 72, 55 | 231, 318, 230 |

- Batching doubles the pipelined rate. Writing directly gains 17% with one request in flight, and seems to cost as much
  on a deep pipeline. It stays, because most connections are phones and a pipeline's rate is far above the need.
- Raw system calls gain nothing at saturation, against the guess. At 2,500 requests/s the server used 0.12 of a core in all
  three runs, against 0.16 to 0.18, probably because the runtime's monitor thread stays asleep. They stay for that.
- 1 MiB bodies move at 0.8 to 1.2 GB per CPU-second in either direction with TLS, so several GB/s take several cores and
  connections. `crypto/tls` copies each byte in and out of its own buffers;
  a record layer of our own was not tried.

## Event loop

With a goroutine per connection, nothing marks the end of a batch: the first read sent its confirmation alone, and each
ready socket woke a thread. `rpc.EventLoop` polls the established connections itself and works in passes.
[The hot path](../measurements/hot-path.md#second-round-an-event-loop) has its gains.

- A socket that stays in Go's poller wakes an idle thread at every packet, so the loop takes a duplicate of the descriptor
  and closes the original. For the same reason Go sees the loop's epoll set only through a one-shot registration.
- `crypto/tls` resumes a record after a temporary error, so the loop needs no record layer of its own.
- The loop is edge-triggered and omits the read that would end in `EAGAIN`, unless the event reported a disconnection.
- Handshakes, bulk connections, the client library and other platforms keep a goroutine, which runs the same parser.

15,000 TLS connections that have each echoed 6.7 KB four times hold 186 MB of heap and stacks on the loop, and 313 MB on
goroutines. With `GOGC=100` and no memory limit, resident memory peaked at 463 and 577 MB (one run each).

## Memory

These figures predate the event loop. A connection had one goroutine, and borrows buffers only while bytes are in transit. `crypto/tls` keeps an input buffer
for the largest record that it has received, so clients send small records on their non-bulk connection. Peak resident
memory of the server with Go's default collector settings and no memory limit, one run each:

| Connections | Requests | Peak |
|---|---|---|
| 8,000 | Without a body | 156-170 MB |
| 15,000 | 6.7 KB, in 4 KiB records | 565 MB |
| 15,000 | 6.7 KB, in 2 KiB records (chosen) | 514 MB |

These peaks include the collector's headroom, which the server process bounds with a memory limit. The runs with 15,000
connections had p99 latencies of 200 to 300 ms in some intervals, probably from collections on the one core.

## Handshakes

A handshake cost the server about 0.4 ms. When 4,000 clients dropped their connections together, all were back within 2.9
to 3.3 s, which the rate limit sets. A peer's p99 rose to 400-600 ms meanwhile. Lowering the burst from 512 handshakes to 32
did not help, so the burst of accepts and refusals is the likelier cause. This is open.

## Other decisions

- The preamble precedes TLS, so that refusing a client costs no cryptography and peers can be favoured.
- The server sends heartbeats; the caller sends no pings. A ping would wait behind a slow upload.
- A test found that slow readers escaped eviction if they blocked only after the last response was queued. The check now
  repeats while the server is over its limit.
- Two estimates of the round trip remain, from one reader of `TCP_INFO`. A pool's falls at once, because it sizes hedge delays
  from the first dial. The poll moderator's is an average that starts at 0 and includes accepted connections.
- `TestQueueToStalledServerIsBoundedAndUnsentCallsSaySo` failed once. It waited for a blocked write, and the preceding ping's
  write could still look blocked, so the next call left the queue in the same batch as the stalled one. The error was the test's.
