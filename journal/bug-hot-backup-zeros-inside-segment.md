# A backup of a running node with zeros inside a segment is trusted (open)

**Found by** an independent model-run test of the storage engine, in 2 of 3 completed runs; `2fac5f8` has it too.

**How it showed.** A backup copied `log/` before `index/`, and paused inside the zero padding of the newest segment while the node wrote. The copy
had 4 to 8 KiB of zeros before valid frames. After three such restores, one at a time, the objects in the gap were damaged on every copy.

**Cause.** `checkSegmentLength` checks only the end of each segment, and an unproven start reads the bodies of the newest one alone.

**Not tried yet.** An unproven start could walk the frames of every segment that may have been open during the backup. There is no test.
