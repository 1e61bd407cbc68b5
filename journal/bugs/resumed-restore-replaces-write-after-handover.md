# A restore that is resumed after a handover replaces later writes

**Fixed.** An independent test of fbce5825 found it, with the script `combinations/resumed-restore-replaces-write-after-handover`.
The new primary accepted the origin's `--resume` value, and the restore replaced writes that had followed its start.

**Cause.** The ID was only a state version, which orders only the writes of its own bucket.

**Fix.** The ID also has 21 bits of the bucket's ID, and another bucket refuses it. An ID of fbce5825 has none, and is accepted
only by a bucket that never was a standby.

**Cost.** A restore cannot continue across a handover. Two buckets share their bits with a probability of 1 in 2 million.

**Test.** `TestResumeIDBelongsToOneBucket`.
