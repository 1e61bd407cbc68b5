# After two fast clocks, one fast clock dated all writes

**Fixed.** An independent test found it, with the script `clocks/corrected-majority-keeps-fast-dates`. n1 was 10 minutes fast. n2
was too for 15 s, and was corrected 60 s before the writes. `restore --at NOW` exited 0 and gave 12 of 12 keys a delete marker.

**Cause.** A node kept its dates while the fastest clock confirmed them, so that two slow clocks could not shorten the life of an
object. One sample cannot tell two slow clocks from one fast one.

**Fix.** Earlier samples can. A node remembers the offsets from its monotonic clock that the median has left by a step forward. A
median that returns to one of them shows a correction, and the dates follow it after the usual 30 s.

**Wrong guess.** That alone passed the script only 1 of 2 times, probably because a node's first sample can follow the step. So a
sample that reads more clocks than any before also adds its slowest offset.

**Cost.** A writer now also follows two slow clocks if both have, within 1 s, an error that it has dated by earlier, or that one
clock had at its start. As with the other cases of [the design](../designs/cluster-time.md), an early expiry then needs a sweeper
that has not seen the step. No message or record changes.

**Tests.** `TestDatesFollowCorrectionOfFastMajority`, `TestDatesFollowCorrectionAfterDrift`, and as a guard
`TestDatesResistTwoSlowClocksAfterStepForward`.
