# Admission policy

## Problem

A node must keep 90% of its best goodput under ten times its capacity, from clients that never back off. Accepted
requests must stay fast, other buckets must keep their share, and a brief scheduler stall must refuse nothing.

## Method

`go run ./internal/admission/loadtest`, which commit 43d52c3 holds, pins a server to one core. Its handler spins for 20 µs and returns 6.7 KB over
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
had not ended after 110 s; the next section has the cause. At 2,000 operations/s, four runs of each showed no cost of admission
beyond the noise (2,550 to 2,960 against 2,470 to 3,330 operations per core-second).

## Whole clusters

These runs used `benchmarks/run-pinned` ([journal/measurements/overload.md](../measurements/overload.md)): three nodes on one core, 1,000 clients that
retry at once and ignore throttles, and 201 buckets. **Each row is one run, not alternated with its predecessor, at load
averages of 10 to 100.** The same core served 3,000 to 9,000 operations/s depending on the other work, so only large
differences count, and no change was measured in isolation from the earlier ones.

**The run that never ended** was the generator. Its workers derived contexts from one parent, and tens of thousands of them
queued on its mutex. Go 1.26 links a blocked goroutine to the mutex's wait list, and the collector walks that list for every
stack that it shrinks: 74% of the CPU time was in `runtime.adjustsudogs`. `dispatch.connectionList` had the same convoy and is now
copy-on-write.

| Step | Observation | Change |
|---|---|---|
| Start | With 201 buckets on a connection, two late requests of one bucket are rare, so callers that ignored throttles went undetected. Silence also made them refresh configs: a third of the served requests and half of the refusals were lookups. | Requests carry a retry flag. A connection of mostly retries is treated as not backing off. A client does not refresh while it waits at a node that answers others. |
| Pauses 150 µs apart | 600 to 3,100 served/s of 30,000. A read cycle costs about 25 µs here, so 20,000 a second took half the core. | One read per 2.5 requests that the node serves: 2,300 to 6,400/s. |
| Pausing on any refusal | Metastable below capacity: a pause provokes hedges, whose refusal prolonged the pause. | Only a refused, recent first attempt starts a pause. Three priorities: fresh, stale, retry. |
| Retries admitted into an eighth of the queue, and hedged `Put`s freely | Success in the three seconds after the overload: 45%, 74%, 94%. | All retries are refused for 200 ms after a first attempt was: 81%, 99.6%, 100%. |
| All lookups in one flow (changed with the previous row) | With one hot bucket, the others kept 57%: most of their operations need a lookup. | Lookups queue by bucket name: 65%. |
| A read whose confirmation was slow re-entered the queue of new requests | It counted twice in the service rate, and could be refused after half of its work. | It continues in the class of writes that hold a token: 72%, together with the rule in the next row. |
| Admitting any idle bucket while a few fill the queue | Too narrow: paused connections are read in clumps, so idle buckets alone exceeded the limit. | An idle bucket may wait three times the target: 89%. |

Not built: a controller that adapts the oldest admitted backlog, so that a paused connection's newest requests win. It would
shorten the 0.3 to 0.6 s median of callers that ignore throttles, but needs arrival rates per bucket to exempt the others.

**S3 at 30,000 requests/s.** HTTP/1.1 clients open a connection for every request that waits.

| Gateway | Served/s in the overload | Afterwards |
|---|---|---|
| Accepts freely | 0 or 1 in the seconds sampled | Not judged: the generator also leaked a pool per failure, and one shard spun. That was fixed with the next row. |
| 250 accepts/s while refusing | 80 to 5,600 | 93% success only after 9 s: the kernel's backlog held 4,096 abandoned requests, which were then served. |
| 1,000 accepts/s, abandoned requests dropped, the local copy preferred (chosen) | 1,600 to 8,900 | 62%, 80%, 94%, 99.9% |

Not tried: shrinking the listen backlog under overload, which should remove most abandoned requests.

**Open at that point.** At a true tenfold load, goodput was 59% (with backoff) and 67% (without) of the best. With 26,600 phones on the
same three nodes it fell below 1%: every request is a packet on its own connection, and no throttle outlasts a phone's interval
between requests. Leaving such connections unread for seconds, or closing them, is the next thing to try.

## Quiet clients and real machines

**Roofline.** A one-core machine of the test cluster serves about 350 forwarded operations a second, and a refusal costs it
three packets against the 14 of an operation. Ten times the capacity therefore cannot be refused, or even received. With 5,000
phones on a node, 90% goodput needs fewer than one refusal per phone in 30 s, and recovery in 2 s needs every phone to be told.
So a throttle must be long, end on the server's word, and cost no packet of its own. Two costs remain: each phone's first request
of an overload arrives whatever the server does, and ending 5,000 throttles takes 10,000 packets, or about 2 s of such a machine.

**Method.** 16 one-core servers and eight four-core generators, 80,000 clients that retry at once and obey throttles, 50,000 to
57,500 operations a second. **Each row is one run unless it says otherwise, not alternated, and most hold several changes.** The event
loop, cache nodes and the client's hedging changed between rows too. Runs of one build differ by about 10%.

| Step | Goodput/s: whole overload, its end | What it showed |
|---|---|---|
| Throttles of up to 30 s over all methods, ended early; a dial budget; 150 accepts/s (commit 5e9adf0, pacer off) | about 110, 110 | Late answers made every phone dial. Thousands of runnable handshakes stretched a detector window to seconds, and connections closed as silent. |
| The same with a pacer driven by the transit delay of peers' requests | about 800, 1,500 | The guess was that the queue is in the tunnel. The delay was mostly under 10 ms at 100% CPU, so the pacer only helped by serving less. Removed. |
| Throttles that travel with answers; forwarded requests before new ones; a refused hedge no longer fails its operation; the accept loop yields; 40 accepts/s | about 3,700, 4,750 | The capacity itself rose from about 3,700 to 5,700/s: a forwarder had failed requests whose first attempt was still outstanding. |
| Throttles of one bucket with answers; a dominant bucket found from arrivals; accepts wait for the event loop | 5,470, 5,860 (at 50,000/s) | Under a hot bucket from clients that ignore throttles, the others kept 90% instead of 65%. |
| Overload detected from a 25 ms wait to be read; accepts limited from 1,024 throttles (two runs), or 256 (one) | 4,100 to 4,230, 5,700 to 6,400 | A longer onset. |
| That wait raised to 80 ms (chosen) | 5,040, 6,330 | |

**The window per bucket** (`dispatch/window.go`) was the first change, against forwarders that passed on 11,000 requests a second.
It was measured only in virtual time by itself. With a target of 20 ms it cut bulk clients of busy sources to one request in flight,
which also ended batching; it is now 200 ms. The 300 to 500 connections a second of the earlier collapse were a bug: in its second round,
a client that a forwarder had refused considered only the sources.

**Throttling too early** halved the goodput on one machine. Bursts crossed the threshold while the mean queueing delay was under
1 ms, and short queues do not batch. An answer now carries a throttle only above half the target delay. With that and the detection by
wait, other buckets kept 97 to 99.7% beside a hot one instead of 54 to 82%, and the median served latency rose from 11 to 25 ms.

**Retries that wait in the client** all arrived when their throttle ended, 3 s of them at once. A throttle now covers retries for as long again.

**The accept limit first applied to every node with 256 throttles.** A 70-node cluster then needed 19 s to recover from a power loss under
load. Whether the limit caused that is not known, but it delays peers' connections, so it now needs 1,500 connections.

**Admission costs goodput just above the capacity.** At 6,500/s offered, `--no-admission` served all of it with a median of 200 ms, and the
default 5,100 to 5,800/s with 240 to 340 ms. Hedges and pings make 2.5 requests per operation there, and refusing a hedge saves little.

**Batching under overload.** An overloaded node passed every request to a worker, outside the event loop's pass. On one machine at 108,000/s
it served about 4,000/s at the end of the overload, against 10,000/s before it began to throttle. Three changes went in together: a request starts in the
pass if the queue is empty, only four refusals per throttle are delayed and the rest omitted, and late input is read before more work starts.
The end then gave 7,400 to 8,400/s, but at 66,000 to 78,000/s and on another machine. They were not run on the real machines.

**Bulk clients.** Twelve connections with 128 requests in flight each drew five refusals per read from three one-core sources. A closed loop
sends no less when it is refused. Requests with a timeout of 10 s may now queue for 1 s; that rule was tested only in virtual time.

**Not built.** Holding requests instead of refusing them, so that a client's window stops it: a hold ends with the 3 s timeout, which
is still 3.5 times the capacity from 80,000 phones. Closing the connections of clients that ignore throttles: a handshake costs more than
the requests that it saves. A port for peers and operators, which the accept limit would not delay.

## Levels

**Problem.** A node throttled every connection that arrived behind a long queue, and resumed them slowly. The backlog in the sockets
lags, so a load just above the capacity throttled most connections. Dials of peers waited behind those of phones.

**Method.** Eight one-core servers and three four-core generators, with 26,600 clients of `overload-phones.toml`. *Overload* is
40,000 operations a second for 15 s, and *end* its last 5 s. Each node logged its level, queue and rates four times a second.
**Every figure is one run, in the order given and not alternated,** and other changes to the client and the data path landed between them.

**The generator came first.** Half of its CPU time was in `runtime.(*timers).adjust`: when a timer that was reset comes due, Go scans all
timers of the processor, and each waiting operation has two. Operations and connections now make a new timer instead. While the generators lagged by
1.4 s, the earlier policy had shown 6,620/s and almost no onset, because it never received the step. So that figure is no baseline.

| Step, with `immediate-throttled` clients | Goodput/s: overload, end | What it showed |
|---|---|---|
| A level set every 50 ms from the arrival and service rates | 2,490, 2,550 | One pass of such a node lasts 200 ms, so most windows saw no arrival and the level swung between 0.03 and 1. |
| Intervals of 512 samples or 250 ms; a slow rise while the CPU is saturated | 3,800, 5,030 | 3,000 handshakes per node at the onset. The SYN filter had not attached at all before: Go listens with Multipath TCP by default. |
| The filter applies from the first refusal, and the backlog is discarded | 5,040, 5,980 | Accepts lag their SYN by seconds, so the filter's share doubled to 1 meanwhile. |
| That share rises by 20% per step; capacity counts ends, not starts; requests outside the level are not counted (commit c22e1ca) | 6,270, 7,280 | |

A floor of 25% on each rise while the queue was empty made the level oscillate by a factor of two in virtual time, and was removed.

**The wrong guess was that throttles cost the goodput near the capacity.** With the CPUs fully used and the level at 0.85,
`--no-admission` still served a fifth more at a lower latency. The poll probe allowed 2 ms of wall time per pass, which is two or three
requests there, and so it prevented the batches.

| Step, with `backoff` clients | Of 7,500/s | Of 10,000/s | Overload, end |
|---|---|---|---|
| `--no-admission` | 7,420 | 8,890 | not run |
| Commit c22e1ca | 6,180 | 5,990 | 5,430, 6,590 |
| A work period of 20 to 80 ms | 6,110 | 7,560 | 7,140, 7,820 |
| That, and three times the target delay at level 1 | 7,140 | 8,200 | 6,750, 8,010 |
| The work period, and a new leader of the event loop yields once | 7,270 | 9,450 | 7,530, 10,450 |
| All three, and the transit delay as a signal | 7,480 | 9,530 | 7,660, 10,700 |
| The wait to be read also lowers the level; a window without reads keeps its state | 7,030 | 8,190 | 7,860, 10,420 |

On one processor, the leader that a worker starts ran before the next worker, so each forwarded request had a pass and a packet of its own.
The last row cut the overload's median p99 from 2.7 s to 0.7 s: a node that reads only as fast as it serves had measured no excess. It refused
too early, so input now counts as late only from the target delay. The transit delay showed no gain by itself here. A target above 120 ms let the clients'
delay-based windows starve some of them in `test/bulk`.

**On 24 servers,** a flooded node's process got 14 to 18% of its core, so a utilization bounded at four times that never reached the threshold. With the machine's
own utilization the served median fell from 850 to 420 ms, though at 105,000 instead of 120,000/s. A quarter of the requests still failed for lack of a
connection: phones closed their only one after 3 s of silence, or evicted it for a dial, and the filter dropped the next. Keeping it took the
other buckets from 76% to 97%, and the end from 20,400 to 24,700/s. That run also omitted the two steps before the overload.
The cost: a client without dial budget may stay on a dead connection for 10 s instead of 3.

**Clients that ignore throttles** send 1.2 requests a second each, and the kernel acknowledges every one, read or not.

| Defence, on eight servers | End, per second | Success in the 4 s after |
|---|---|---|
| Unread, with one heartbeat per pause instead of one every 1.8 s | 1,920 | 11%, 21%, 39%, 66% |
| Reset, behind the SYN filter (chosen; a 20 s overload) | 3,660 | 38%, 73%, 95%, 100% |

Not built: a socket filter that drops a paused connection's data, so that the sender's TCP backs off. It would not notice the end for as long as
the pause had lasted. An advertised receive window cannot shrink, and these requests take minutes to fill it.

**Peers and operators** mark their SYN with a DSCP. A second port would have changed every address and firewall rule, and a list of source addresses does not know the operators.

**The connection limit.** The first pinned run had 13,300 phones per node against a limit of 16,000, and a warm-up too short for all to connect. Slow handshakes made
phones dial further nodes, which then evicted idle connections. In a traced repeat, the nodes stayed saturated at the base rate with 5,000 or more accepts a second
in all and nearly empty queues, so admission saw no overload. The workload now has eight nodes and a longer warm-up. The cause was [fixed later](../bugs/connection-limit-churn.md), and measured with fewer phones.
