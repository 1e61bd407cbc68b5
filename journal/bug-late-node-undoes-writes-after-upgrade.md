# A node that starts late after the upgrade undoes acknowledged writes

Found by an independent model-run test of upgrades. Open; no fix in the code has been tried.

**How it showed.** A node of 2fac5f8 lost its link during writes, and was stopped. The others were upgraded and took a PUT of each key. When the node started, up to 80 of 150 keys
went back to the interrupted body. None did if it started before those PUTs.

**Cause.** Only that node holds the interrupted write, whose version is a timestamp. A new write is an R7 successor of the older base, so it sorts below that.

For a Complete, the [repair of the fence](bug-legacy-complete-loses-upload.md) widened this: a decided object is no longer written over a version that R7 chose, and 2 to 6 keys were lost
without the upgrade's wait of five minutes (none in one run with it).
That repair stays, because the loss that it prevents needed no late node.

**Avoidance.** Step 4 of the upgrade in the changelog.

**Untried design.** The first new write of a key could sort above all timestamps.

**Test.** `TestInterruptedWriteOfEarlierReleaseDoesNotUndoLaterWrite`, an expected failure.
