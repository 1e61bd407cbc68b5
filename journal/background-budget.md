# One budget for background work

**Problem.** Backfill slept by the admission queue's delay, compaction by the commit pacer's level, and neither knew of the other. Three
batches, their publication and a flush could follow each other without a poll of the network. Their CPU time also counted as load, so
a move lengthened the period of the peer exchange and the commit interval.

| Option | Verdict |
|---|---|
| A lock that admits one slice at a time | Not built: a read from a hung disk would hold it. |
| Charge elapsed time | Only in the simulation. Three batches that wait for a disk would be charged three processors, and hide the requests' load. |
| Charge the thread's CPU time, and wait off the debt in order | Chosen. |
| Sleep, then yield | A unit test kept 15% of a saturated processor instead of 25%, because the two waits added up. The yield now comes first. |
| Charge an import when it is published | Three batches passed before the first charge, and formed one group: 115 publications of 1.5 to 4 ms in a trace of 8 s. The transaction now pays an estimate. |
