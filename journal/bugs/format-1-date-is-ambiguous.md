# One in 1,000 objects of `c646be4` failed date conditions

Found by an independent model-run test of the upgrade.

**Symptom.** 11 and 14 of 10,000 objects, each written once by `c646be4`, got 412 for `If-Unmodified-Since` with their own `Last-Modified`.

**Cause.** `c646be4` stored the clock's nanoseconds. Since `2fac5f8`, a time that ends in 999 marks a second write within one second.
A first write of `c646be4` has a version timestamp equal to its time, but so has a second write of `2fac5f8` whose clock read 999.

**Wrong guess.** We concluded that no fix exists, since one entry needs 200 and an identical one 412. That holds only while the reported date stays the same.

**Fix.** Such an entry is reported with the start of the next second, which no earlier content has. The stored date then gets 412, and the reported one 200.
A token takes the reported time as that of its base, so an overwrite in that second is marked as ambiguous.

| entries that move | result |
|---|---|
| every ambiguous timestamped one | misses the conditional creations of `c646be4`, which have no timestamp |
| those whose timestamp equals their time, and conditional creations | Chosen. It covers every first write of `c646be4`. An overwrite of that release may be ambiguous in any case. |
| every ambiguous one of formats 1 and 2 | Moved the date of each same-second overwrite of `2fac5f8`, which `test/upgrade` detected. |

**Limit.** An interrupted write of `2fac5f8` that surfaces after the upgrade may have the reported second as its own, unmarked date.

**Test.** `TestFirstWriteInFormat1HasUnambiguousDate` in `internal/testing/simulation`.
