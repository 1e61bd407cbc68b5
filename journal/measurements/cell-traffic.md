# Packets and peers with cells

These runs are of commit `ffbbc8b0` or earlier ones.

24 emulated one-core machines at the main job's load per server, with automatic [pacing](../../docs/internals/protocol.md#pacing), which is off by default; three runs each of `benchmarks/run-tunneled`.

| | Packets per operation | Machines busy |
|---|---|---|
| Without cells, and with every phone forwarded | 10.3 to 10.4 | 56 to 57% |
| With cells | 9.0 | 51 to 52% |
| And with phones that connect to their buckets | 8.2 to 8.3 | 48 to 49% |

A node's traffic does not grow with the cluster. `benchmarks/count-packets SERVER_COUNT --phase preload,run --warmup 20s` gave these on 32 cores, one run each, at 25 operations
a second and node. At that rate hardly any messages share a packet, and the clients' own packets count too. The idle rows had `NODE_RATE=0.1` and a warm-up of 5 s.

| Per node | 30 nodes | 100 nodes | 270 nodes |
|---|---|---|---|
| Packets per operation | 19.6 | 19.9 | 19.8 |
| Writes to peers per operation | 4.6 | 4.5 | 4.5 |
| Distinct peers called within a second, median | 10.5 | 13 | 13.5 |
| Connections accepted; dialed, median | 66; 36 | 124; 83 | 194; 133 |
| Background requests per second | 13.0 | 12.6 | 12.0 |
| CPU time, ms per second | 60 | 56 | 59 |
| Idle: packets per second; CPU time, ms per second | 103; 23 | 107; 21 | 87; 17 |

Connections rise with the app servers, and with the nodes that share a partition, of which 66 copies give a node about 90. The placer's node calls every other one.

[journal/designs/cells.md](../designs/cells.md) has the alternatives, and the gain of each part.
