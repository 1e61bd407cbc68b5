# Cluster size: what grows with the number of nodes

## Problem

The data path involves three nodes whatever the size of the cluster. The directory and the load reports involve all of them. A
one-core test machine saturates at 5,600 packets a second, and above 256 machines its first packet to a peer can be seconds late.

## Method

| | command | what it gives |
|---|---|---|
| Simulation | `go test ./internal/testing/simulation -run ControlTraffic -v` | Messages and bytes per node, with 125 and 1,000 nodes and 400 empty buckets. No handshakes, batching or CPU limit. |
| Slow paths | `go test ./internal/testing/simulation -run SlowFirstContact -v` | The same steps, with up to 3 s to set up a path that has been idle for 30 s. |
| Processes | `go test ./test/operations -run xxx -bench ManyNodes -benchtime 1x` | TCP segments and CPU time per node, with 300 processes on 8 cores and 20,000 empty buckets. |

Every figure is one run. A request and its response count as two messages. The processes share their cores, so their
durations say little. Their counts include about 10 s of idle time, in which `ss` lists the sockets.

## The busiest node in the simulation

| step | 125 nodes, before | 1,000 nodes, before | 1,000 nodes, after | change |
|---|---|---|---|---|
| Wait 20 s for `cluster init`, three seeds | 20,186 messages | 160,321 | 16,350 | backoff |
| `cluster init` | 3,428 messages | 31,251 | 27,691 | none |
| Create 400 buckets | 4.9 MB | 32.5 MB | 6.0 MB | relays |
| Idle, one node silent | 356 messages/s | 683 | 383 | relays |
| Each node is asked for a newer config five times a second, for 5 s | 6,260 messages | 47,404 | 1,646 | lookups |
| 200 moves at once | 4.3 MB | 23.5 MB | 4.0 MB | relays |
| 30 calls of `cluster status` at once | 398 messages | 2,358 | 2,214 | none |
| Drain ten nodes | 8,196 messages | 6,141 | 7,088 | none |

The median node of 1,000 has 2 messages a second when idle, before and after. Of the leader's 383, 326 are load reports.

## Changes

**Directory relays.** Every node fetched every entry from the five sources, and then read its row again from each of the other
four. That is nodes times buckets on five machines: by extrapolation 1.1 GB each for 700 nodes and 20,000 buckets. Now the square
root of the nodes follow the sources, and pass their copies on, entries included, in one round trip. A follower also takes over its
relay's cursors, or its first refresh would read the whole feed of three sources. The cost is one more hop, and up to about 10 s
of delay for the followers of a relay that fails. A follower that changes relays while the directory changes fetches all of it
again: right after `cluster init` that doubled the bytes of the creation step.

**Lookups.** Each node passed up to ten requests a second for a newer config on to the system bucket. The limit was per node, and a
silent server makes clients ask everywhere. A node that has a relay now answers from its copy.

**Backoff.** Waiting nodes asked three seeds four times a second. That alone exceeds a test machine's packets from about 700 nodes on.

**Dedicated sources.** The system bucket's sources still do work for every node. In a zone of 32 nodes or more they get no other
buckets and are not cache nodes. That costs 0.7% of 700 nodes. The gain in latency was not measured.

**Retries within `cluster init`.** One timeout among 2,100 calls restarted the whole initialization, on another node. Each call is now
repeated. With slow paths, 700 nodes initialize in 21 simulated seconds; the old code was not run there.

**One leader.** With 300 processes, ten drains that started together ran on seven different nodes. The busy leader had probably missed a ping of
500 ms, so each of them polled the whole cluster itself. The ping's timeout now grows with the cluster. The polls that renew the
lease also no longer wait for the placer's proposals.

**Moves without `--to`.** Each scanned all configs, and those that started together chose the same destination. They now share one
scan and count each other: 200 moves cost the leader 0.6 s of CPU time instead of 10.3 s.

**Hot destinations.** Draining ten of 700 nodes is 860 moves, so nearly every node receives a backfill, the hottest bucket's sources
too. The placer now avoids the busiest nodes. The gain in latency was not measured.

**TCP keep-alive.** Idle processes had far more packets than the simulation has messages. Go turns on keep-alive for accepted
sockets, which costs two packets per connection every 15 s. Only peers' connections have it now.

## 300 processes, after the changes

| step | packets, median | highest | CPU seconds, median | highest |
|---|---|---|---|---|
| Start and `cluster init` | 371 | 27,123 | 0.09 | 1.19 |
| Create 20,000 buckets, 256 at a time through 8 nodes | 6,746 | 142,071 | 1.07 | 7.44 |
| 128 clients list all configs | 893 | 12,065 | 0.06 | 0.70 |
| Idle for about 20 s | 981 | 13,954 | 0.09 | 0.68 |
| 200 moves | 853 | 20,710 | 0.11 | 0.60 |
| Drain ten nodes, about 2,000 moves | 3,372 | 144,444 | 0.48 | 6.88 |

## What failed

- **Limiting the creations per node.** With all 20,000 in flight through 128 nodes, the busiest node had 270,000 packets. I took
  that for retries after timeouts, and gave each node a share of 4,096 concurrent creations: 277,000. The packets were unbatched Paxos
  rounds. Sending creations through few nodes halves them, so the load generator does that, and the limit was never committed.
- **One lookup per bucket.** The generator's 300 shards would have sent 6 million, and after a drain each cost two reads of the system
  bucket. An admin operation now lists all configs in ten pages, from any node.

## Left alone

- `cluster init` sends each node the record of every other: 120 MB per source at 1,000 nodes, once.
- One node polls all load reports, up to 500 a second. A tree would be needed at 10,000 nodes, where a round takes 12 s.
- A node of 700 has about 150 peers. By estimate their announcements are 2% of its packets at peak. A quarter of the rate would save
  1%, and delay the repair of a missed write to 16 s.
- Metrics have no label per node or bucket: 304 series on a node of 120.
