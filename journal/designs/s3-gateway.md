# The S3 gateway

[Large objects](large-objects.md) has its own entry. Unless a section says otherwise, figures are from a 32-core VM with a background load average of 40 to 110. Rates per second mean little there. Rates
per core-second moved by up to 2x between identical runs, so none of this is a comparison with a peer. The load came from a
throwaway closed-loop generator with headers signed in advance, which checked status and length only.

## HTTP server

fasthttp was chosen on earlier figures for one core: 70,000 to 87,000 responses of 6.7 KB a second, against 30,000 to 35,000 for
net/http. It was not measured again. Its costs:

- It has no HTTP/2, and no request context that ends on disconnect. R5 needs to know that the client is still there after the
  token. The gateway polls the socket for `POLLRDHUP`. A peek would not do, since a TLS alert precedes the end of the stream.
- Its request stream returns a plain `io.EOF` for a truncated body, so the gateway counts bytes itself.
- It uses `writev` only on an unwrapped `*net.TCPConn`. The gateway's connection type therefore joins a response's head and body itself.
- There is no list of idle connections to evict. Above three quarters of the cap, responses close their connections instead.

Parsing a request and verifying its signature takes 3.1 µs and one allocation (`BenchmarkVerifyV4Header`). The derived key is
cached, and the HMAC is two `sha256.Sum256` calls over a stack buffer.

Three nodes on 8 cores, native TLS off, 64 clients, 94:6 mix of 6.7 KB objects, four runs: 24,800 to 27,800 requests a second, and
5,570 to 6,290 per core-second. In the profile, `prepare` (parsing, routing, signature, admission) is 6% of the CPU, the response's
`writev` 9%, and the whole connection goroutine 33%. The rest is the quorum read, storage and the scheduler. Each local call starts
a goroutine whose stack then grows (`copystack`, 4%).

6.7 MB objects, 16 clients: GET 670 to 1,080 MB per core-second, PUT 53 to 120. MD5 is 22% of a PUT.

Later, with `reelstore bench`, the profile of the mix was flat: the loopback request with its encoding took 12%, and the runtime's
monitor thread, which ordinary system calls wake, 4%. A read on a source now calls the coordinator directly, sockets use raw
system calls, and a deadline reaches the runtime only when it moves earlier. These were not measured apart. Together, in one run
each: 42,700 to 48,300 requests a second, and 7,730 to 8,940 per core-second. Not built: serving S3 from the node's event loop,
which would need our own HTTP server. The scheduler still takes 13%.

## Slow clients

The dispatcher's own upload holds 1 MiB while it waits for the reader, and its download up to 7 MiB. 4,000 slow phones would need
over 4 GB.

| Option | Verdict |
|---|---|
| A cap on concurrent transfers, then SlowDown | Not built: slow phones would hold the scarce resource. |
| Spool a slow body to disk whole | Not built: up to 5 GiB per request, and a long silence after the last byte. |
| Spool one chunk; downloads fall back to a small buffer | Built. Nobody waits for memory that a client holds. |

A download copies through its own 256 KiB buffer rather than writing the dispatcher's chunks directly. That lets a timer free the
read-ahead while the write is blocked, which is what a paused video player does.

Test: 2,000 stalled uploads and 2,000 stalled downloads on one node, beside 6 fast downloads.

| Version | Live heap | Kernel TCP memory | Fast downloads, with and without the stalled ones |
|---|---|---|---|
| First | 315 MB | 7.9 GiB | 2,522 and 5,086 MB/s |
| `TCP_NOTSENT_LOWAT` of 128 KiB | not taken | 0.4 GiB | 3,908 and 4,478 MB/s |
| Also a 16 KiB fallback buffer instead of 32 | 250 MB | 0.4 GiB | 2,203 and 2,610 MB/s |

Wrong guess: that the heap was the scarce resource. Each stalled download filled a 4 MB socket buffer, and together they put the
whole host's TCP above its pressure threshold. The socket option costs about 4% per core-second on loopback (five alternating runs:
694 to 782 MB with it, 718 to 782 without).

8,192 connections that all stall at once would exceed the node's memory budget, so [their memory is counted too](../bugs/memory-bound-exceeded.md).

## Overload

Three nodes with `GOMAXPROCS=1`, clients that never back off, goodput per core-second:

| Clients | Goodput | Refused |
|---|---|---|
| 64 | 2,080 to 5,140 | none |
| 3,000 | 6,300 (one run) | none |
| 12,000 | 2,580 to 3,680 | 13,000 to 18,000 a second |

No node died. At 12,000 clients the goodput is 41% to 58% of the best run, not the 90% that is the target. A refusal costs a socket
read and write, as an answer does; the signature is 4% of that profile, so refusing before authentication would gain little, and
would let anonymous requests use up a bucket's share. What remains is to delay refusals for longer.

`reelstore bench` ran `retry-storm.toml` and `viral-key.toml` with every client on S3 and an attempt timeout of 1 s: 9 nodes, 4,000
clients, 5,000 operations a second, one run each. That load does not saturate the servers. Every operation succeeded, and the
history check passed.

| Workload | Retries | Affected p99, read / write | Requests per operation |
|---|---|---|---|
| Busiest server silent | backoff | 1.03 / 1.03 s | 1.02 |
| Busiest server silent | immediate | 1.01 / 1.02 s | 1.02 |
| Viral key | backoff | 16 / 240 ms | 1.00 |
| Viral key | immediate | 16 / 18 ms | 1.00 |

The p99 of a second is the attempt timeout, and unaffected buckets show it too: a client whose endpoint is the silent node learns
of that no sooner. Only a load balancer with fast health checks, or a client that hedges, can shorten it.

### Admitting connections

The clients above were closed-loop. With open-loop clients goodput fell to zero. Each has a pool of 64 connections and a queue in
front of it. Once that queue is as long as the timeout, a request reaches the server with milliseconds left, times out, and takes its
connection with it. Every request then costs a new connection, and no refusal is cheap enough at ten times the capacity.

So the server must keep a few connections fast and let the kernel drop the others' SYNs. Three nodes on one core, 1,000 clients that
never back off, 60,000 to 100,000 requests a second for 8 s. One run each on a busy machine, where closed-loop capacity was
8,000 to 9,700 a second. Each row includes those above it.

| Gateway | Completed per second, after the first | Lesson |
|---|---|---|
| 1,000 accepts a second while the node refuses | 3,800 for two seconds, then under 600 | |
| Accept rate halves with the node's queueing delay; short backlog | 4,600 to 7,800 | That delay stayed low while requests took 100 to 400 ms: they waited in the scheduler and at peers. |
| 32 requests per processor; the newest first after 250 ms | 4,500 to 8,400; again 2,900 to 7,200 | The accept queue stayed full of abandoned connections. This order would also starve some closed-loop clients. |
| 16 per processor; the newest first only while shedding; the old accept queue is closed unread | 4,600 to 6,000; again 5,000 to 6,600 | Steady, and accepting and closing take 4% of the CPU, but batches are small. |
| 48 per processor | 8,500 to 10,600 | |

The last row was a lucky run. On a quiet machine, at ten times the closed-loop rate measured just before, three alternating runs
gave means of 3,600, 5,000 and 4,900 with 16 per processor (39 to 58% of that rate), and 5,500, 5,600 and 5,900 with 48 (46 to 54%).
The limit also sets the closed-loop rate: 8,500 to 9,300, against 10,900 to 12,200. Part of the loss is the generator's
effect on the machine: a second, unrelated cluster slowed by 17 to 36% during the storm. The first second
is the worst, at about 4,000.

Cost: 3,000 closed-loop clients complete 7,300 requests a second instead of 8,100, with a read p99 of 0.54 s instead of 1.28 s
(one run each). While a node sheds, a new client waits for its connection whichever bucket it needs.

### The remaining loss

These runs compare the goodput with a second cluster that has 200 closed-loop clients at the same time.

| Change | Goodput against the second cluster, three runs | Verdict |
|---|---|---|
| None | 68%, 78%, and 93% in a run in which the whole machine was slow | |
| 96 requests per processor | 91%, 91%, 92% | Chosen. With 192, one run on a busy machine had 64%. |
| At least 10 accepts a second instead of 50 | 77%, 84%, 110%; with 96 requests 75%, 92%, 93% | No clear gain |

The node's metrics then showed the other cause: 11 to 16% of the responses were `SlowDown`. The node's admission took the gateway's
runnable requests for a standing queue, and refused requests that the gateway had already bounded, parsed and authenticated. They
now queue like requests with a long timeout. `SlowDown` fell to 4% (one run).

A connection that its client closed in the accept queue no longer uses a turn of the accept rate, and the excess of the queue is closed
without the runtime's poller. Up to a third of the accepts during recovery were such connections. One run showed no clear gain.

The final code did not repeat the 91%: on another host, and after the node's admission policy had changed too, it had 71, 73 and 77%.
Its goodput was 6,660 to 6,810, against 6,380 to 8,220 above, while the second cluster was faster.

Recovery cannot take less than the clients' timeout of 3 s. When the overload ends their queues hold 3 s of requests, 30 s of work,
and each new request waits until those have expired. Refusing does not drain them, because each refused request is retried. A dial
also outlives its request by up to 3 s. The server's core is saturated throughout, 15% of it with accepts and closes. With a
timeout of 1 s, 81% of the first second's requests succeeded and all later ones (one run, at 70,000 requests a second).

## Multipart

- **State in `PartCount`.** A listing shows no attributes, so the record's state is stored where ListMultipartUploads and the
  sweeper see it without one read per upload.
- **A completed record stays for an hour.** Deleting it at once would answer the retry of a successful Complete with `NoSuchUpload`.
- **A decided conditional Complete can still lose.** After `CodeConflict` the token never had an effect, so the record is reopened
  and the client gets 412. If the base was overwritten instead, nobody can tell whether the object was stored in between, and a new
  token could resurrect it. The upload is then discarded.
- The first version missed that case for a deleted key: a read does not return a tombstone's version, so the upload stayed decided,
  with its parts, until it expired. `TestInterruptedCompleteNeverResurrectsObject` found it. A token for the tombstone's successor,
  which is never used, now reveals the version.
- **Expiry.** A quorum listing per bucket and sweep would be 10,000 listings per node. The sweeper reads the local index instead,
  and only if the source's feed position has changed or a remembered deadline has come.

## Compatibility

ceph/s3-tests went from 313 to 348 passes. Part of that was its configuration; these were the gateway's faults or gaps:

- botocore signs `/bucket/` for the path `/bucket` in version 2. Version 2 is needed at all because boto3 presigns with it by default.
- botocore does not URL-decode `Prefix` in a version 1 listing, although the API reference says that it is encoded. The gateway
  encodes it only if decoding would change it or XML cannot carry it, which suits both kinds of client.
- Writes accepted only `If-None-Match: *` and one ETag. Other conditions are now a read plus a write conditional on that version.
- After `BadDigest` from a short `Content-Length`, the surplus bytes were parsed as the next request. The connection is now closed.
- Complete refused a part that was listed twice, and PutObjectAcl was missing even where it would change nothing.

Eleven fuzz targets ran for 20 s each, 75,000 to 630,000 inputs apiece, and found nothing.

## Assumptions checked against the documentation

Sources: the API reference in aws-sdk-go-v2 (`service/s3` 1.116.1) and that SDK's retry code, Amazon's page "Amazon S3 multipart
upload limits", and the sources of Go 1.26's `crypto/tls` and of fasthttp 1.80.

| Assumption | Finding | Action |
|---|---|---|
| SDKs wait for `Retry-After` | The Go SDK reads only `x-amz-retry-after`, in milliseconds | Both are sent |
| SDKs retry 500, 503, `SlowDown` and `RequestTimeout`, and not 507 | Holds | |
| `If-Match` overrides `If-Unmodified-Since`, and `If-None-Match` overrides `If-Modified-Since`; a copy answers 412 for 304 | Holds | Found on the way: `If-Range` accepted `*` and lists. Fixed. |
| Conditional writes fail with 412, or 409 on a conflict; a delete by size of an absent key gives 204 | Holds | |
| A copy keeps the checksum's algorithm. Complete gives `InvalidRequest` for a wrong size and `BadDigest` for a wrong checksum type. | Holds | |
| A common prefix not above `start-after` is omitted | Holds | |
| 10,000 parts of 5 MiB to 5 GiB; objects of 5 TiB | Amazon's object limit is now 48.8 TiB | Listed as a difference |
| DeleteObjects needs no checksum, and any source allows a ranged part copy | Amazon requires a checksum, and a source above 5 MB | Listed |
| A response may start when the work is done | Amazon sends whitespace during a long Complete | None needed for Complete, which copies no data |
| A TLS `Write` is one system call | It makes one per record, and the first records of a connection are small | Records now share system calls |
| Wrapping a TLS connection is transparent | A `Write` before the handshake waits for the client. fasthttp avoids that in its accept loop only for a type that it recognizes. | The wrapper refuses such a write |
| `io.EOF` from TLS proves an orderly close | It is also returned without `close_notify`, at a record boundary | None: bodies and frames carry their lengths |
| One fixed ticket key does not expose recorded native sessions | Holds for TLS 1.3, which that protocol requires: Go resumes only with a new key exchange. HTTPS keeps Go's rotating keys. | |
| A fixed `Config.Time` keeps tickets valid; the exporter works with TLS 1.3; `GetCertificate` runs without SNI | Holds | |
