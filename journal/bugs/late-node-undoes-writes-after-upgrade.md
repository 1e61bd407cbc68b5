# A node that starts late after the upgrade undid acknowledged writes

Found by an independent model-run test of upgrades.

**How it showed.** A node of 2fac5f8 lost its link during writes, and was stopped. The others were upgraded and took a PUT of each key. When the node started, up to 80 of 150 keys
went back to the interrupted body. None did if it started before those PUTs.

**Cause.** Only that node held the interrupted write, whose version is a timestamp. A new write was an R7 successor of the older base, and so sorted below that.

**Fix.** In a bucket of an earlier release, the first write of each object or part is chosen in the instance of the *upgrade base*, whose timestamp is 2^63.
That base is constant. One derived from the version that was read would give two writers different instances once the late node has started, and an abandoned one could then undo the other's successors.
Upload records and the directory keep their instances, since the earlier release already changed them by R7.

A version above the upgrade base no longer shows whether it followed or bypassed an [old decision](legacy-complete-loses-upload.md). So a token stores a receipt of a
timestamped decision too. It must also finish a conditional one, with which it no longer competes.

The test's script lost keys in 5 of 6 runs before, and in none of 6 after. 1,600 seeds with `-legacy-bucket` passed.

**Cost.** No message or fsync on keys without old uploads.

**Left open, and [fixed later](../designs/conditional-first-writes.md).** A conditional first write is tested against the version that its token read. If the late node starts before that write is stored, a read can return the
interrupted write, and the conditional one still succeeds. No acknowledged put is lost. Before the fix, that write failed its condition.

One attempt failed. A read that would write a timestamped entry back proposed a copy of it in the upgrade base's instance instead. With the feed blocked, the conditional write then
failed in 10 of 10 simulated runs. With the feed running, it still succeeded in 10 of 10: the feed takes the entry to a quorum first, and the read writes nothing back.
The copy also gives one write two versions. Two designs have not been tried:

- A source that has promised in the upgrade base's instance could refuse timestamped entries. Its feed would stall until the instance is decided, which needs a quorum
  that may itself wait for that feed (R11).
- The proposer could read the key again, and propose a copy of a changed entry. That only shortens the window, and gives one write two versions.

**Tests.** `late_timestamp_test.go` in `internal/testing/simulation`, and
`upgrade_base_test.go` in `internal/s3/multipart`. `test/upgrade` checks the version on the data of both releases.
