# The write limit of a move failed chunked uploads

**Found by** a review, and reproduced by an independent model-run test.

**Symptom.** Ten writers of 6.7 MB objects shared a link of 1.5 Gbit/s with a move. 16 to 44% of the uploads failed.

**Cause.** The limit refuses a write that would wait more than half of its timeout. Each upload had six chunks waiting, and
one refusal failed it, which wasted the share of the limit that its other chunks had used. A chunk that had waited could also time out.

**Fix.** The refusal is marked as the limit's. A client repeats such a chunk, or the entry that names chunks, with a new timeout,
for up to 2 minutes. It also repeats a chunk twice that fails as unavailable during a move or a split.

**Cost.** An upload to a moving bucket without a quorum fails after three timeouts instead of one, unless its context ends first.

**Test.** `TestChunkedUploadsOutlastWriteLimit`.
