# A retry storm restarted both surviving copies

- **Script:** `overload/retry-storm-restarts-survivors`, from an independent test of fbce5825.
- **Symptom:** after 75 s of overload with one of three nodes down, both others restarted themselves, and no bucket served again.
- **Cause:** the clients' packets delayed those between the nodes by 10 s. The heartbeats' connections were closed as silent, and no dial succeeded for 90 s, so the sessions expired although both processes ran.
- **First fix:** late replies renew a session, and an open peer connection postpones the restart. It passed only in the simulation, which delayed replies but lost no connection.
- **Fix:** an expired session resumes if the node shows, by its partner's clock, that it has run throughout. [The design](../designs/heartbeat-sessions.md#resuming-an-expired-session) has the argument for safety.
- **Result:** 4 of 4 runs pass on a 32-core VM, with 4 of its cores, and with clients that still collapse the network. Service returned 15 to 20 s after the storm, as its backlog ended.
- **Cost:** 9 bytes for each heartbeat, four timer wake-ups a second, and up to 40 s more before a node without partners restarts.
- **Limit:** a node still restarts after an hour without any heartbeat, or if it does not run for 1.6 s within an outage of over 60 s. A rollback looks the same as the latter.
- **Tests:** `TestSessionsResumeAfterOverloadWithoutAnyHeartbeat`, `TestRolledBackNodeResumesNoExpiredSession`, `TestExpiredSessionResumesOnlyIfNodeHasRunThroughout`, `TestLateRepliesKeepSessions`.
