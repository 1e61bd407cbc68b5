# During an import, refused listings block the listings of small directories

**Open.** An independent test found it. [`imports/refused-listings-block-small-listings`](../../test/knownissues/testdata/imports/refused-listings-block-small-listings/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Promise.** import.md: "small directories and new prefixes can be listed at once".

**Trigger.** No fault. 20 clients repeat a listing of the whole bucket through one gateway. Each listing of a complete directory there then gets 503 after 1.5 s. Gets, puts and other buckets are unaffected. The control omits the 20.

**Cause.** `FetchUnwrittenPrefix` refuses with `CodeUnavailable`, which the dispatcher retries until its timeout of 3 s. Each such listing holds 1,000 of the bucket's 8,000 items meanwhile (s3/listing_limit.go). The partition answers, so it does not count as stalled, and such listings fill the reserve too (inferred).

**Suggested fix.** Mark the refusal as final in its status, so that the dispatcher returns it at once. Not fixed: it changes a message.

