# The console stated what was false

Found by an independent model-run test of the console.

| Symptom | Cause | Fix |
|---|---|---|
| "ok" for 30 s from a paused node | Only the request's timeout marked the page. | It is marked after 3 s. |
| A green "active" for a dead copy | The badge showed the config's state alone. | It reads "unavailable". |
| "Nothing is moving." under "Moves (1)" | The status lists only the 100 worst buckets. | The text follows the totals, and names the limit. |
| 0% after 91 of 100 MiB, in the CLI too | Only complete objects counted. | Chunks without an entry count, up to 99%. |
| 100% from one partition of several | The first partition stood for the bucket. | The slowest one does. |
| "0 objects" for unreachable copies, in `bucket show` too | A missing report counted as 0. | The bucket's counts are `unknown`. The cluster's totals still omit it. |
| Stale rows on later pages of the bucket list | Only the first page polled the nodes. Counts lagged by 15 s; stale health did not reproduce while a leader polled. | Any page polls if the reports are 2 s old. |

**Cost.** A long listing polls the nodes every 2 s instead of once.

**Tests.** `internal/app/console/refresh_test.go`, in Chromium, `internal/control/monitor/progress_test.go` and `TestLaterPageOfBucketListIsCurrent`.
