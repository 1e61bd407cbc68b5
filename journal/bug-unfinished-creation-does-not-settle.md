# An unfinished creation did not settle in the simulation (open)

**Found by** a search of 21,100 seeds at `e970db1`, after the changes of write order, creation and recovery. No seed violated a safety
check. Seed 3018 failed with "the cluster has not settled".

**Cause, from the trace.** A creation ended with an unknown outcome, and only one source of the system bucket stored the name. That node
read it from its own feed, and installed the first config. Its disk was then replaced by a snapshot, so no node knew the bucket any more,
while the harness expected it to serve. No write to that bucket had been acknowledged. The harness used to bar a disk loss during a creation.

**Not done.** The directory's copy could install a first config only once a quorum holds the name. The interleaving has no scripted test yet.
