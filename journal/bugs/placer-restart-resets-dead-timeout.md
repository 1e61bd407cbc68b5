# A restart of the placer restarted `dead_timeout`

Found by an independent model-run test of the operator's commands.

**How it showed.** With a timeout of 30 s and a quick restart of the placer, a repair came after 54 s instead of 31 s.

**Cause.** The restarted node had the lowest rank, and took over before the sources that knew the outage times.

**Fix.** A source of the system bucket without an advisory asks the other sources whether they have one. If so, it ranks behind all of them.

**Cost.** The next placer starts about one poll interval later. The times are still lost if all sources of the system bucket restart together.

**Tests.** `TestRestartOfTheLeaderKeepsTheOutageTimes`.
