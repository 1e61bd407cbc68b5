# How a restore knows that it has the versions of its time

A restore took the newest remaining version from before its time, or else deleted the key. That is wrong if the version of the time
was replaced without versioning, or has expired.

| Option | Result |
|---|---|
| Refuse a time before the last enabling, or before a rule's `noncurrent_days` | It refuses restores that are exact for most keys, needs a flag to override it, and does not protect the buckets of earlier releases. |
| Leave each key whose version numbers have a gap at the time | It needs no clock and no new field. But a delete by ID leaves a gap too, and a key that has gone entirely is not listed. |
| A gap that a cause explains, and a recorded time for the keys that are not listed | Chosen. |

Each write of a key has the successor of the previous version (R7), and an archive row has the version of the last head that held it.
So two listed versions are adjacent unless one between them was removed. A gap counts if the key has a later null version, or if the
time precedes `Settings.HistoryStart` or the retention of a current rule. The restore does all other keys, and then fails.

`HistoryStart` is set when versioning is first enabled, and rises when a rule with `noncurrent_days` is removed. It is the
[cluster's time](cluster-time.md). If that is ahead, restores fail and leave keys with gaps unchanged until that time. If it is behind, only the evidence
of null versions remains for the difference. It applies to the whole bucket, also if the removed rule had a prefix.

A bucket that enabled versioning before cluster version 5 has no such time. There, a key that was deleted while versioning was off
is not reported, and gets a delete marker if it was written again under versioning.

In a promoted or forcibly recovered bucket, a key's first write builds on the upgrade base, and so always looks like a gap.
