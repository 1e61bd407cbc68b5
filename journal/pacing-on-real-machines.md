# Pacing on real machines

**Question.** Does the automatic write interval lower the main job's p99 on one-core machines, or should it be off by default?

One machine cannot answer it. The interval stays 0 on loopback, and [the emulation](peer-exchange.md) assumes what a packet costs, which is what decides the matter.
Its p99 was 28 / 52 ms without pacing and 27 / 49 with it, well inside its noise.

**Method.** 18 one-core servers and 2 four-core generators, the smallest cluster with earlier figures. `main-job.toml --scale 0.02 --no-events` on one preload,
with all servers restarted before each round, 25 s of warm-up and 35 s of load. The intervals `0`, `auto` and `9ms` alternate three times. One run with the events follows.
