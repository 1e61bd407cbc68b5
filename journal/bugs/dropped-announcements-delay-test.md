# A test of a lost name did not settle

Found by CI. `TestBucketWhoseNameWasLostYieldsToLaterBucket` then failed 13 of 751 runs: one system source lacked an entry 15 s after healing.

**Cause.** The test was wrong. Scripted scenarios drop all announcements, but no pings, so each lost one raises the transfer timeout. After the test's
wait of 20 s, the last dropped announcement was still waiting when the step's 15 s ended.

**Fix.** That test and `TestBucketWhoseNameWasTakenIsRenamed` let announcements pass before the wait. Their assertions and limits are unchanged.
