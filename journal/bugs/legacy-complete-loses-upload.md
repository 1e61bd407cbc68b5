# A Complete that an earlier release left unfinished lost its upload

Found by a review of the [receipts](interrupted-complete-discards-upload.md). Fixed for writes that follow the upgrade.

**Symptom.** A node of an earlier release stopped after a Complete had stored its decision. After the upgrade the key was written.
If the Complete was conditional, its retry could get 500 and discard the parts. If it was unconditional, the sweeper overwrote the later, acknowledged write.

**Cause.** A receipt was stored only for an object with `x-reelstore-upload-id`, which such a decision lacks. And a token followed only decisions
in its own instance, whereas an unconditional one has a timestamp above every R7 successor of the old base.

**Fix.** A token that meets a timestamped decision first writes its object, and fails if it cannot. A token that replaces the version of a conditional
one first stores a receipt of its success or of its loss.

**Accepted decisions.** An independent model-run test found that a crash can leave the decision accepted but not stored. The upload then looked open, a PUT passed it, and a later Abort
committed it: 3 to 10 of 120 keys lost that PUT. The first token of the key now rewrites each such open record by R7, which commits the decision or rules it out.

**Conditional writes of the earlier release.** A second independent model-run test found that this rewrite undid them, in 17 of 46 keys, even for a PUT that got 412. Such a write
is an R7 successor of the old base, so it sorts below the decision that it followed. Only clocks tell which came first. So a timestamped decision is never written over a version
that R7 chose (`Token.IsBypassed`). It was never acknowledged, and its upload is reopened with all its parts.

**Cost.** A token that meets any decided upload lists the key's uploads three more times. The first write of a key takes one more conditional write for each of its old open uploads.

**What cannot be fixed.** The earlier release may itself have replaced the decision's version. Compare two histories. In one, the Complete stored its object,
and a client deleted it. In the other, another creation won, and a client deleted that. Both leave the same record and tombstone. A retry must not
write in the first, and must in the second. The upload is discarded with an unknown outcome, which never resurrects an object.
A second check found no difference to act on. The parts pin the blobs in both histories, the instance is dropped in both, and a tombstone does not name the writer that it
replaces. Only replaced frames of the log differ, which compaction removes at any time.

**Keys with a NUL byte.** Tokens did not find the old records of such a key, since those releases did not escape it. They now list both forms, and a receipt takes the form of its upload.
eedc588 orders an unconditional Complete by R7 too, but missed these records. So its own overwrite of such a key leaves the same two histories: 8 of 120 such uploads got 500 and were discarded.

**The fence refused writes.** A review found both cases. With 1,000 old open uploads on one key, four PUTs in a row got 503 after 3 s, because the records were rewritten one by one.
With 64 at a time, the first PUT took 0.5 s. On disks with space for deletes only, one such upload refused the key's delete. The fence now has the space of a delete.
One that finds an accepted decision must store it, and needs the space of a write-back: delete another key first.

For a while a blind delete passed a failed fence. A review showed that the upload could then stay open with an accepted decision, so that its Complete would get 200 and store nothing.
A blind delete now passes only a failed write of a stored decision's object, which it [sorts above](late-node-undoes-writes-after-upgrade.md).

**Tests.** `legacy_decision_test.go` in `internal/s3/multipart`, and `legacy_fence_test.go` in `internal/testing/simulation`. `TestLegacyDecisionBelowLegacyDelete` requires the unknown outcome and the absent key in both histories.
