# `safe-to-stop` passed although the remaining sources could not reach each other

Script: `maintenance/safe-to-stop-ignores-broken-link`. An independent test of `fbce5825` found it.

**Cause.** The check learned of a broken link only from announcements that had failed for 30 s, and only a write causes one.

**Fix.** Before it answers yes, the check has the remaining sources of each affected partition ping each other, on the connections that carry their votes. The request is new, so it needs cluster version 5.

**Cost.** One request to each remaining node and one ping for each direction of a link. A broken link delays the answer by 3 s.

Test: `TestStopIsUnsafeWhileRemainingSourcesCannotReachEachOther`.
