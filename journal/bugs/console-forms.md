# The console did something other than what was chosen

Found by an independent model-run test of the console.

| Symptom | Cause | Fix |
|---|---|---|
| After another move had committed, the form moved another copy. | A refresh kept the index of the selected option. | It keeps the value. If that copy has left, nothing is selected. |
| A first split cleared the form, so a scheduled move ran at once, from another node. | Panels were matched by position, and the split added two elements before them. | Elements are matched by ID. A new form selects no node, and cannot be submitted so. |
| A split key lost its trailing space. | Every field was trimmed. | The key is sent as typed. |
| A move of a splitting bucket timed out after half of it had committed. | The move waits for each splitting partition, and the form was hidden only for the selected one. | It is hidden while any partition splits. |
| A move still timed out if a split had started just before its submission. | The page ended every request after 30 s, and the server dropped a reply after 60 s. | A change has neither timeout, and the page shows that it waits. |
| A queued split was invisible, and could not be aborted. | The API did not report it. | A partition has `queued_split_count`, which the page shows with an Abort button. |

**Tests.** `internal/app/console/refresh_test.go`, in Chromium, and `TestShowBucketCountsQueuedSplits`.
