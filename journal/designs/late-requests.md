# Telling a late S3 request from a wrong clock

**Problem.** A proxy acknowledges the gateway's probe and delivers a request after its client has given up. We had called that
indistinguishable from a timely request. It is not: the signed date precedes the write that the request replaces. But a slow clock
gives the same date, and the write's date comes from another node's clock.

**Choice.** A request has one send time on the monotonic clock: the earliest of its last input, a stall of its body, and the end of
its signed second. The existing rule for requests that are 0.9 s old uses that time. Package `clockskew` corrects the three clocks:

| Clock | Correction |
|---|---|
| The client's | The gateway learns its lag from a prompt retry, or from a lag that lasts longer than itself. One outage cannot cause that, because every request that it delays by d was signed within d. |
| The gateway's | A write with a wrong date makes it read the clocks of the key's sources, and adopt the majority's. |
| That of the replaced write | A late request compares it with the slowest source. A write that the gateway had seen before the request was sent is earlier whatever its date, so a date in the future blocks no retry. |

**Options that lost.** All were reasoned, and none was measured.

| Option | Why not |
|---|---|
| Refuse whenever the replaced write follows the signed second | It refuses racing clients with right clocks at each second's end, and every slow upload beside a writer. It locks a slow clock out of a busy key. |
| Accept a request within 0.9 s of a refusal | A proxy delivers an SDK's abandoned attempts together, so the first would admit the second. |
| Accept a second request with the same lag | TCP's backoff gives many requests of one outage the same lag. |
| Take each client's lowest lag for its clock | Clients behind one proxy share an access key and address, so the slow one would stay locked out. |
| `RequestTimeTooSkewed` | It is a 403, after which only some SDKs correct their clock and retry. |
| Store the signed date in the entry | It adds a format and bytes to every write, misses later writes without such a date, and clients that share a key still need the rules above. |
| Store the time of a change of settings | Notification rules and a repeated CreateBucket change no config. Commands are rare, so a late one is always refused. |

**Wrong guess.** The gap that ends a run of equal lags was first compared with the newest request's delay. Truncation to seconds then
joined two outages, which `TestRepeatedOutagesTeachNoClock` showed.

**Cost.** A request with a right date takes no message and no lock, unless some client's clock is ahead. A write with another date, or
a late one, reads the sources' clocks, at most once per second and partition. Five tables hold up to 16,384 items each, and one more
the samples. A slow clock gets a 503 from each node until that has learned it. An upload that a proxy buffers for over 0.9 s can get
503 if its key is written meanwhile. Throughput was not measured.

**What remains.** In each case a client that waits sends the same bytes at the same times, and must succeed.

- A presigned URL or form is signed long before it is sent.
- A date has whole seconds, so a delay under 1.9 s looks like a timely request from the end of its second.
- A body that arrives steadily looks like a slow upload beside another writer.
- A delay that cancels the lead of an unknown clock, equals a learned error, or stays constant looks like that clock.

One gap is not of that kind. If the source whose slow clock dated the later write does not answer the reading within 10 ms of the
others, or its clock has jumped forward since, the gateway misses that write. Closing it needs the monotonic age of each entry from its sources.
