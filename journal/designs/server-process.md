# The server process: collector settings, the mark's location, console sessions

## Garbage collector

A server may use 512 MB above its caches. The options were Go's default (`GOGC=100`), `GOGC=400` under a soft limit of
the cache size plus 448 MB, and `GOGC=off` under that limit. The last was rejected without a measurement: every node
would grow to the limit however little it holds, and hundreds of nodes must fit on one test machine.

Three nodes with the default cache of 256 MiB; 60,000 objects of 6.7 KB; 64 closed-loop clients, uniform keys, 94 reads
to 6 writes, for 12 s. The runs alternated on a 32-core machine with a background load average of 42 to 79, so
throughput says nothing. Counts are sums over the three nodes.

| Setting | Collections per million operations | Server CPU per operation (µs) | Highest RSS of a node (MB) |
|---|---|---|---|
| `GOGC=100`, with the limit | 90, 84, 113 | 171, 181, 179 | 395, 397, 392 |
| `GOGC=400`, with the limit | 28, 29, 31 | 172, 179, 169 | 704, 712, 666 |

The guess was that fewer collections would save CPU. They fell to a third, and CPU per operation did not change
measurably. The setting stays because the memory is within the budget (780 MB here) and each collection can add latency,
but that effect was not measured. Repeat this on a quiet machine, with p99. `GOGC=100` saves 300 MB per busy node.

## Where the high-water mark lives

| Option | Result |
|---|---|
| `$XDG_RUNTIME_DIR` | Absent under systemd services and in containers, and deleted at logout. |
| Any directory, with the boot ID in the file name | Detects a reboot, but not a filesystem that is rolled back together with the mark while the machine stays up. |
| `/dev/shm/reelstore-UID`, or another directory that `statfs` reports as tmpfs | Chosen. Any other directory is refused; `none` keeps no mark, which is safe and slower. |

A restored snapshot of a virtual machine's memory brings back the mark, and no location on that machine can detect it.

## Console sessions

A `SameSite=Strict` cookie is the usual choice. Cookies ignore ports, though, and the S3 port of the same host serves
HTML that users upload. The session token is therefore kept in `sessionStorage`, which is per origin, and sent in a
header. The cost is one login per tab.
