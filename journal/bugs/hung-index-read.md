# A hung disk went unnoticed if an index read blocked first

Found by an independent model-run test of the [fix for hung disks](hung-disk-stops-repairs.md).

**How it showed.** All calls to one node's disk blocked. After 100 s the node was still `up`, and its drain never ended.

**Cause.** A transaction read an uncached index block under the append lock. No commit could start, and only commits were timed.

**Fix.** The transaction in progress is timed too.

**Test.** `TestCommitDurationIncludesBlockedTransaction`.
