# An invalid cursor panicked the watching process

Found by an independent model-run test of fbce5825: `connectors/invalid-cursor-panics-watcher`. A cursor with a valid checksum and unordered intervals caused an index out of range.

**Cause.** The watch searches the intervals by their starts, and the decoder did not check their order.

**Fix.** The first interval must start at "", and the starts must rise strictly. It costs one pass over them.

**Test.** `TestCursorMustCoverAllKeysInOrder`.
