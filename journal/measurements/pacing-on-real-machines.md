# Pacing on real machines

**Question.** Does the automatic write interval lower the main job's p99 on one-core machines, or should it be off by default?

One machine cannot answer it. The interval stays 0 on loopback, and [the emulation](../designs/peer-exchange.md) assumes what a packet costs, which is what decides the matter.
Its p99 was 28 / 52 ms without pacing and 27 / 49 with it, well inside its noise.

**Method.** 18 one-core servers and 2 four-core generators, the smallest cluster with earlier figures. `main-job.toml --scale 0.02 --no-events` on one preload,
with all servers restarted before each round, 25 s of warm-up and 35 s of load. The intervals `0`, `auto` and `9ms` alternate three times. One run with the events follows.

The hosts were contended: the servers lost 8 to 17% of their time to other tenants on average, and the worst one 35 to 66%. So every p99 here is far above the 14-19 / 39-55 ms
that `3f307f1` had on 18 quieter machines. Compare only within a table. All requests succeeded, at 5,300 a second.

## Answer: pacing stays off

| interval | median read / write of each round, ms | read / write p99 of each round, ms | busy |
|---|---|---|---|
| 0 | 11 / 22; 14 / 26; 12 / 23 | 54 / 101; 71 / 126; 68 / 122 | not recorded; 49; 51% |
| `auto` (2 to 13 ms, median 7) | 15 / 32; 15 / 33; 12 / 25 | 83 / 152; 76 / 154; 60 / 114 | 49; 50; 48% |
| 9 ms | 27 / 54; 19 / 39; 17 / 37 | 118 / 212; 102 / 203; 68 / 134 | 44; 50; 46% |

`auto` was worse in two alternations and a little better in one, and saved about a point of CPU time. I had expected the gain of the bare server, whose only traffic is with its partner.
Here clients' packets, which pacing does not touch, remain. With pacing, clients in the emulation also sent 10% of their reads to the third copy instead of 1 to 2%, which is not fixed.
The result may differ on quiet hosts, or in a cluster large enough that few messages share a packet by chance.

## Against the last release

The same machines and method, alternating, each build on its own preload. The new build has one fsync per write, cells, two-way connections and no pacing; this run does not separate their gains.

| build | median read / write, ms | read / write p99, ms | packets per operation | busy | preload of 1.2 million objects (once) |
|---|---|---|---|---|---|
| `3f307f1` | 17 / 60; 14 / 53; 14 / 48 | 110 / 274; 71 / 194; 74 / 242 | 11.8; 11.5; 11.3 | 58 to 60% | 243 s |
| new | 15 / 28; 12 / 23; 12 / 22 | 77 / 125; 64 / 109; 57 / 103 | 9.7; 9.9; 9.8 | 50 to 52% | 70 s |

Packets are those of the servers' cluster interface, in and out. `bench` reported 40 per operation: it counts every TCP segment of a machine, and these machines tunnel over TCP.
The goal of 7 is missed.

## With the events

One run of the new build without pacing, with 40 s of warm-up and 120 s of load. It counted, every request succeeded, and no promise was violated; no write was sent with two copies down.
The latencies miss 50 / 100 ms, as they do on these hosts without any fault. `3f307f1` was not run with the events here, so it is open whether cells make a fault cost more.

| requests | read / write p99, ms | longest stall of a native client, ms |
|---|---|---|
| all | 82 / 153 | 787 |
| affected by the silent server, which held a cell copy | 193 / 516 | 787 |
| affected by the killed backfill source | 211 / 301 | 646 |
| of the moving thumbnails; of the moving hottest bucket | 134 / 598; 84 / 163 | 182; 118 |

The median server still called 16 of its 17 peers every second. All runs together used 13.4 core-hours.
