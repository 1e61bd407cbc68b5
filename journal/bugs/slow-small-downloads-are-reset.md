# Hundreds of slow downloads of small objects are cut off in mid-body

**Open.** An independent test found it. [`overload/slow-small-downloads-are-reset`](../../test/knownissues/testdata/overload/slow-small-downloads-are-reset/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** failed requests, without any fault.

**Trigger:** 800 S3 clients start within 2 s to GET an object of 250,000 bytes from one node. They share a link of 40 MB/s (`tbf`), which is 50 KB/s for each, and read as fast as it delivers.

**Expected:** complete bodies, or 503 `SlowDown`.

**Got:** a quarter of the downloads get status 200, a part of the body, and then a TCP reset. None of them had paused for over 0.3 s. The node uses 70 MB of its 768 MB. The manual mentions no such limit, and no setting raises it.

**Repeated:** 3 of 3 (201 to 222 resets); the control passed 2 of 2. 500 such clients, and 800 at 200 KB/s, had no reset.

**Control:** with a *larger* object of 300,000 bytes, which is streamed from chunks, all 800 succeed.

**Cause:** a response with an inline body (up to 256 KiB) is charged in full while its write is blocked (`internal/s3/request.go:231`, `httpconn/socket.go:146`). Above `DefaultWaitingMemory` (64 MiB, `server.go:40`), which is under 300 such responses, `setCharge` resets the connection with the oldest progress (`httpconn/memory.go:35`), however recent that is. All of these responses hold the same object. Listings and other documents use the same budget (not run on a slow link).

**Fix (untested):** reset only connections that have received nothing for several seconds (`measureStall`). When the budget is full, refuse new responses with `SlowDown` before their status line, or stream inline bodies through the small buffer as chunked ones are. Let the limit follow the free memory.
