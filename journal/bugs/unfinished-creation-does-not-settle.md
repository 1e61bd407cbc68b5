# A write of the directory that one source had stored was lost

**Found by** a search of 21,100 seeds at `e970db1`. Seed 3018 failed with "the cluster has not settled".

**Cause.** R7 had chosen a bucket's name, but the creator failed after only one source of the system bucket had stored it. Nodes act on
whatever one source's feed delivers, so the first config was installed. That source then lost its disk. The acceptors still held the
chosen value, but only a later write of the same key would have finished it. The same could happen to an access key or a node's record.

**Fix.** Each source of the system bucket proposes a value that it holds accepted in two consecutive scans, about 1.5 s apart. Until then, a node
that has not seen the name answers that the bucket does not exist; its creation has an unknown outcome.

**Rejected.** Installing a first config only once a quorum holds the name would keep a node with an empty disk from learning of its
buckets while the system bucket is down, and covers no other table.

**Cost.** One scan of an empty key range every 1.5 s on each source of the system bucket.

**Test.** `TestCreationThatOneSourceStoredIsFinished`.
