# A forced promotion loses a null version and its replacement

**Fixed.** With versioning suspended, a put removes the key's null version. The standby's worker copied that row's tombstone as a change of its own, within milliseconds, while the put's chunks could take minutes.
A forced promotion between the two kept neither version, although the old one was acknowledged before the reported time. There were three cases:

| The old null version was | Effect |
|---|---|
| Noncurrent | It was missing at once. |
| Current | It was served until a put with versioning archived it under its tombstone. |
| Replaced during the copy of the head that names it | Its row never arrived, and the standby still reported that head as copied. |

Now a tombstone from the watch follows the origin's current head, which costs the delete of a version one more round trip. The rows that precede a head include no tombstone of a null row or of the head's own
version, because the head decides those. A head whose null version has left the origin is given up for a later one. The tests of `replaced_null_version_test.go` fail without the fix.

The watch's tombstone also no longer joins a running attempt, which could have read the row before its delete.

`TestStandbyVersionSeeds` could not find this. A listing is no snapshot, so its checker allows a key without a null version while a put that replaces it is in flight.
