# Modification times

`ModifiedAt` was the clock of the node that issued the write token. With one clock a minute fast, an overwrite lowered
`Last-Modified`, and `If-Modified-Since` answered 304 for changed content. Conditional writes did the same, and their
version says nothing about time, since it keeps its base's timestamp.

The options were compared by reasoning, and the chosen one by `internal/testing/simulation/modification_time_test.go`.

| Option | Result |
|---|---|
| Previous time plus 1 ns | Never falls, but every overwrite of the next minute has the same HTTP date, so the 304 stays. |
| A chain per key, apart from the version: always at least the next second | Right for writes in sequence. Overlapping writes see different predecessors, so the time falls even without skew. A key written 100 times a second runs 99 s ahead per second. |
| The same step on the version's timestamp | Overlapping writes are ordered. But keys share reservation slots, so one hot key would date unrelated uploads in the future. |
| Mark a write in its predecessor's second, and fail every condition on that date | No wrong "unchanged". But `If-Unmodified-Since` with the object's own date then fails for good after a retried PUT. |
| **The version's timestamp; the step only behind a clock over 1 s ahead; the mark only for `If-Modified-Since` and `If-Range`** | Chosen. Without skew, times are those of the clock. The mark costs at most a 200 in place of a 304. |

A limit on the steps by the clock, such as 15 minutes ahead, would not end: a hot key that is ahead stays ahead by its own
steps. So the steps are counted, in the digits below the second. The mark is there too, because a new field of the entry
would have to be in the token and its MAC. One in 1,000 entries of earlier versions has the mark by chance.

That left overlapping writes, which could share an unmarked date or lower it. [Their fix](../bugs/date-validates-changed-content.md) orders every write
by R7, and extends the mark to every condition on a date.
