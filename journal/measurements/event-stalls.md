# Stalls during events, in simulated time

These runs are of commit `ffbbc8b0` or earlier ones.

The slowest read / write of each event in simulated time, in ms: the worst of 20 runs on nine nodes, without CPU time or queues.
A third of the clients keep their first configs.

```sh
go test ./internal/testing/simulation -run '^TestEventsStallNoRequest$' -v
```

| round trip; fsync | no event | silent node | killed node | move | split |
|---|---|---|---|---|---|
| 0.6 ms; 0.5 ms | 3 / 5 | 18 / 18 | 4 / 9 | 3 / 7 | 7 / 7 |
| 2.6 ms; 1.5 ms | 12 / 22 | 62 / 57 | 17 / 25 | 13 / 25 | 28 / 25 |
| 21 ms; 0.5 ms | 103 / 163 | 449 / 382 | 143 / 190 | 128 / 215 | 228 / 203 |
| 0.6 ms; 40 ms | 3 / 83 | 19 / 189 | 4 / 117 | 77 / 201 | 59 / 195 |

- The slowest requests beside a silent node are each phone's first: a hedge delay, a ping, a handshake and a forwarded request.
- A new config version delays the requests in flight by one fsync.
- A client that stays on an old config pays one round trip for each redirect.

[The journal](../designs/peer-health.md) has the figures under load, and the alternatives.
