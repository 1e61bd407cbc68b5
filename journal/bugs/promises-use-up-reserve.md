# Puts that a full source refused used up its reserve

Found by an independent model-run test of the [floor of deletes](delete-refused-above-its-floor.md). It began when [every write became R7](timed-out-native-put.md).

**How it showed.** One source was nearly full. After 24,000 puts to the other two, it refused deletes, stopped importing them and could not compact.

**Cause.** It stored a promise for each put in its reserve. Only the key's entry removes a promise, and it never stored that.

**Fix.** A vote first needs the space of an ordinary write. The coordinator repeats it with `MayUseReserve` only if the quorum needs a full source.

**Two faults of that fix,** found by another such test. With two full sources, a delete waited for a silent third: the 50 ms before the repetition now start at the
first refusal. Beside a slow source, the repeated promises of puts still took the space of deletes: only the promise of a delete may now.

**Cost.** A delete on full disks takes one more round trip, and 50 ms more while a source is silent. Beside a source that is slower than that, puts
still use a full source's reserve, down to the floor of write-backs.

**Tests.** `TestWritesThatAFullSourceRefusesLeaveNoInstanceOnIt`, `TestDeleteOnTwoFullSourcesDoesNotWaitForSilentThird` and `TestPromiseOfPutDoesNotTakeTheSpaceOfDeletes`.
