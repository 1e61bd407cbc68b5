# Two standbys that are both forced while their origin is silent both become primary

**Open; no fix is possible while `--force` exists.** It was found by reading, with [a related bug](second-standby-takes-detached-origin.md).

**Argument.** Take a standby A that hears neither its origin nor a second standby B.

1. If both are destroyed, `promote --force` must open A. That is its purpose.
2. If both are only cut off, A has the same state and gets the same messages, so the command opens it too.
3. The same holds for B. With the three sites cut off from each other, two commands open both.

A longer wait for the origin only changes how long the silence must last.

| Option | Objection |
|---|---|
| The standbys ask each other | They have no credentials for each other's clusters. A silent one gives the same two runs. |
| The origin names one standby that may be forced | If that one is lost with the origin, the other must still open. `bucket detach` does that, and forks in the same way. |
| A majority of sites must agree | One origin and one standby have none after the origin's loss. |

An origin that answers does refuse the second standby (`TestSecondStandbyIsNotPromoted`).

**Test.** `TestSecondStandbyOfSilentOriginIsNotForced`, an expected failure.
