# A watch with a backlog never advances on a slow link, and saturates it for good

**Open.** An independent test found it. [`applications/watch-never-advances-on-slow-link`](../../test/knownissues/testdata/applications/watch-never-advances-on-slow-link/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: hang, W1 (each write is reported), C11 (the slowest usable link has 35 KB/s). Temporary credentials with `--read` let phones watch.
- Trigger: no fault. A Go client with default options, on a link of 50 KB/s, watches a bucket with 3,000 changes that it has not seen. The script starts from the beginning; a saved cursor after some time offline takes the same path.
- Expected: the events, about 400 KB, arrive in 10 to 25 s. `List` returns the same 3,000 keys over that link in 22 s. Got: no event in 70 s, in which the client received 3.5 MB, the whole capacity of its link. The watch reports `ErrUnavailable` to `OnRetry` and never ends.
- Repeated: 3 of 3. Control: at 500 KB/s the watch catches up in 1 s. At 125 KB/s it takes 3.5 s.
- Cause: a round's page has a fixed limit of 256 KiB (internal/quorum/replica/change_page.go:16), and its request is hedged to all sources, which each send the page. `MethodWatch` is not among the paced methods (internal/access/dispatch/slow_link.go:84), so `dropSlowResponses` never restarts it as a bulk transfer. It times out, and `runRound` (internal/access/watch/follower.go:40) repeats the identical request without limit.
- Fix: pace `MethodWatch` like `MethodList`, or let the request name a page size that shrinks after a timeout.
