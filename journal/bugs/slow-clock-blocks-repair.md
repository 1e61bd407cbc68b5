# A slow clock on the destination of a move blocked repairs

Found by an independent model-run test of leads from a code review.

**How it showed.** With a scheduled move to a node whose clock was a day behind, a dead source was not replaced, and repeating the move without `--at` did nothing.

**Cause.** The destination waits by its own clock. By the placer's clock the move was no longer scheduled, so it neither aborted nor rescheduled it.

**Fix.** A reschedule to "now" also clears a schedule that is due. The placer does that itself if the move delays a repair or a drain, and the
destination still waits 3 s after the time. Other moves stay late, so that a placer with a fast clock does not switch them all early.

**Cost.** None measured.

**Tests.** `TestSlowClockOfADestinationDelaysNoEvacuation`, `TestRescheduleClearsAScheduleThatIsDue`.
