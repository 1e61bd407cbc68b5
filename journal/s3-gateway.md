# The S3 gateway

All figures are from a 32-core VM with a background load average of 40 to 110. Rates per second mean little there. Rates
per core-second moved by up to 2x between identical runs, so none of this is a comparison with a peer. The load came from a
throwaway closed-loop generator with headers signed in advance, which checked status and length only.

## HTTP server

fasthttp was chosen on earlier figures for one core: 70,000 to 87,000 responses of 6.7 KB a second, against 30,000 to 35,000 for
net/http. It was not measured again. Its costs:

- It has no HTTP/2, and no request context that ends on disconnect. R5 needs to know that the client is still there after the
  token. The gateway polls the socket for `POLLRDHUP`. A peek would not do, since a TLS alert precedes the end of the stream.
- Its request stream returns a plain `io.EOF` for a truncated body, so the gateway counts bytes itself.
- It uses `writev` only on an unwrapped `*net.TCPConn`. So the connection cap is not a wrapping listener, and there is no list of
  idle connections to evict. Above three quarters of the cap, responses close their connections instead.

Parsing a request and verifying its signature takes 3.1 µs and one allocation (`BenchmarkVerifyV4Header`). The derived key is
cached, and the HMAC is two `sha256.Sum256` calls over a stack buffer.

Three nodes on 8 cores, native TLS off, 64 clients, 94:6 mix of 6.7 KB objects, four runs: 24,800 to 27,800 requests a second, and
5,570 to 6,290 per core-second. In the profile, `prepare` (parsing, routing, signature, admission) is 6% of the CPU, the response's
`writev` 9%, and the whole connection goroutine 33%. The rest is the quorum read, storage and the scheduler. Each local call starts
a goroutine whose stack then grows (`copystack`, 4%).

6.7 MB objects, 16 clients: GET 670 to 1,080 MB per core-second, PUT 53 to 120. MD5 is 22% of a PUT.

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

Extrapolated, 8,192 connections that all stall at once need about 440 MB of heap plus their stacks, which is beyond the node's
memory budget.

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
