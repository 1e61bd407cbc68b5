# Changes of a selected version

A read resolved `null` or the current version to an ID, and tested the conditions and the client. The delete then ran whatever had
happened since, which lost writes. A change of tags required the head of its read, which starved it on a busy key. A7 is the result.
The options were compared by reasoning, and only the chosen ones were built.

| What refuses a delete | Result |
|---|---|
| Any other head | Parallel deletes of one key's versions would refuse each other, and an S3 request has four probes. |
| An entry whose version is above the caller's head | The first plan. Every delete rewrites the head, so a DeleteObjects from the newest version would refuse each of its own. |
| Other tags or another ACL | Misses a write that repeats them. |
| **A last change above the caller's head** | Chosen. A head that changes only another version carries `LastChange`. |

`LastChange` follows the encoded state, and only in such heads, so archive rows keep their bytes. Release fbce5825 ignores it and drops it,
which can only refuse a delete once more. It also ignores the new fields of the messages, and then behaves as it did. So none of
them waits for cluster version 5.

| How a change of tags gets through a busy key | Result |
|---|---|
| Tag the version that was current at the read | Not linearizable: a read after the next put could miss tags that precede that put. |
| Resolve the current version in the turn | A delayed request would tag a later object. |
| Let the read take a turn | A key with only the read right could delay writers. |
| **A refusal holds up the queue for the repetition** | Chosen. It waits for at most 100 ms, so a client with a longer round trip may still be refused. |
