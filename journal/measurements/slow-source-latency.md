# Latency beside a slow source

These runs are of commit `ffbbc8b0` or earlier ones.

## Measurements

```sh
go run ./benchmarks/slowsource -cluster cluster.json -sources SLOW_ID,ID,ID -preload -interval 10s -duration 3m
```

The benchmark sends one bucket 620 requests a second from 4 app servers, 600 phones and S3 clients of the healthy endpoints. It checks every body and
listing, and reads each upload back. Small objects have 6.7 KB and large ones 3 MiB. Slow the first source while it runs, for example with `tc` or a cgroup's `io.max`.

The servers were one-core AMD EPYC VMs behind a network tunnel, five in runs A and B and four in run C. Each cell is the p99 in ms of the worst
10 s, as read / upload, once the fault had lasted about 10 s. The large column is the maximum of about 10 / 5 requests. Each fault was measured once, for 20 to 35 s.

| run | one source | app server | listing | phone | forwarded | S3 | large |
|---|---|---|---|---|---|---|---|
| A | healthy | 21 / 35 | 25 | 25 / 58 | 25 / 44 | 26 / 44 | 77 / 146 |
| A | 50 ms delay | 30 / 71 | 23 | 37 / 76 | 37 / 72 | 39 / 79 | 93 / 182 |
| B | healthy | 25 / 38 | 27 | 27 / 40 | 27 / 42 | 24 / 44 | 92 / 93 |
| B | 20% loss | 72 / 103 | 51 | 70 / 107 | 72 / 157 | 69 / 108 | 136 / 237 |
| C | healthy | 25 / 38 | 27 | 28 / 37 | 28 / 48 | 28 / 37 | 64 / 152 |
| C | 1% loss | 30 / 55 | 29 | 39 / 62 | 30 / 57 | 31 / 42 | 110 / 177 |
| C | 5% loss | 45 / 62 | 31 | **107 / 123** | 39 / 56 | 45 / 70 | 87 / 212 |
| C | 20 disk operations a second, empty page cache | 42 / 76 | 39 | 39 / 92 | 45 / 83 | 50 / 83 | 63 / 206 |
| C | then 1 MiB/s of disk bandwidth | 36 / 80 | 46 | 39 / 84 | 39 / 83 | 35 / 66 | 107 / 192 |

No request failed during a fault. Latency rises because two sources do the work of three, and a write needs both. After a minute of slow disk, the slow node
had used at most 422 MB, and its object count matched the others' within 2 s.

## Limits

- **Detection takes 2 to 5 s.** In the first 10 s, the phones' read p99 was 119 ms with the delay, 217 ms with 20% loss and 1.2 s with the slow disk.
  Slow nodes still answered pings in these runs.
- **A loss of 5% is not detected**, because busy connections between peers retransmit fast. The phones on that node stay and hedge.
- A disk that is slow only for reads of bodies is not detected if its node receives no writes.
- An S3 client of a node with a slow link must change its endpoint by itself, or through a load balancer.
