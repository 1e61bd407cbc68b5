# With many buckets, a receiver that takes 2 s gets no further events

**Open.** An independent test found it. [`limits/slow-receiver-stops-webhook-delivery`](../../test/knownissues/testdata/limits/slow-receiver-stops-webhook-delivery/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** livelock.

**Trigger:** three nodes hold 6,000 buckets, whose rules name one webhook. Its receiver answers every request with 200 after 2 s, and has no limit on its concurrency. A client uploads to the buckets in turn, about 250 objects a second.

**Expected:** the nodes' 192 connections deliver 96 requests a second, and each request takes along all events that its bucket has collected. So every bucket is served about once a minute.

**Got:** after 30 s, no request is delivered any more. The nodes close each one within 2 s of sending it, about 370 a second, and send it again. The receiver gets the same events over and over, and no later ones. In a longer run, 19 requests were delivered between 30 and 190 s. With 3,000 buckets, a receiver of 5 s and only two events for each bucket, the nodes closed 78% of the requests, and had not finished after 240 s.

**Repeated:** 2 of 2. **Control:** with 600 buckets and the same uploads, no request is closed.

**Cause:** `http.Client.Timeout` of 15 s includes the wait for one of the 64 connections of `MaxConnsPerHost` (`internal/control/webhook/request.go:108`). That queue is first in, first out. Once it is 13 s long, every request gets its connection with less time left than the receiver needs, and its retry keeps the queue that long (`worker.go`, `postUntilAccepted`).

**Fix:** take one of the 64 slots before the timeout starts.
