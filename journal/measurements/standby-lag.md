# Lag and handover of a standby

These runs are of commit `ffbbc8b0` or earlier ones.

```sh
sudo benchmarks/run-two-sites OUTPUT_DIRECTORY UPLOADS_PER_SECOND OBJECT_BYTES SECONDS
```

Two clusters of three nodes, the generator and an emulated link with a round trip of 80 ms share three cores of a busy AMD EPYC VM, and a tmpfs. The standby is promoted under the load.

| uploads | runs | copied | lag, p50 | highest | neither side accepted writes for |
|---|---|---|---|---|---|
| 1,500/s of 1,000 bytes | 1 | 1,521/s | 0.26 s | 0.40 s | 0.68 s |
| 5,000/s of 1,000 bytes | 1 | 5,067/s | 0.37 s | 1.3 s | 1.16 s |
| 5/s of 8 MB, at random times | 4 | 52-56 MB/s | 0.63-0.77 s | 2.6-4.1 s | 1.18-1.26 s |
| 2,500/s of 1,000 bytes, with an outage of 10 s | 1 | 2,555/s, of which under 2% repeated | 1.3 s | 16 s | 0.94 s |

With 20 idle cores, three runs of 30 s at 5,000/s copied 5,002 to 5,015/s. Their lag was 0.23 s at the median and at most 1.4 s, and neither side accepted writes for 0.78 to 0.80 s.

At 5,000/s the three cores are 97% busy. The promotion then took about 29 s, and the lag reached 8 s during its verification. Of three further runs at that rate, which were stopped before their promotion had ended, two
had a last lag of 0.45 s, and one had fallen 10 s behind. The standby has one connection for chunks to each source of a partition, so `net.ipv4.tcp_wmem` on the origin bounds the bytes per round trip.
