# A retry storm restarted both surviving copies

- **Script:** `overload/retry-storm-restarts-survivors`, from an independent test of fbce5825.
- **Symptom:** after 75 s of overload with one of three nodes down, both others restarted themselves, and no bucket served again.
- **Cause:** the clients' packets delayed those between the nodes by 10 s. The heartbeats' connections were closed as silent, and no dial succeeded for 90 s, so the sessions expired although both processes ran.
- **First fix:** late replies renew a session, and an open peer connection postpones the restart. It passed only in the simulation, which delayed replies but lost no connection.
- **Second fix, removed:** [an expired session resumes](../designs/heartbeat-sessions.md#resuming-an-expired-session) if the node shows, by its partner's clock, that it has run throughout. It passed with old and new clients, but made safety depend on a clock.
- **Fix:** [clients send less](../designs/client-congestion-control.md) and [servers throttle](../designs/network-congestion.md), so the storm no longer cuts the nodes off. The two survivors serve 700 to 860 of 2,000 operations a second throughout, on 4 cores of a 32-core VM.
- **Open with clients of earlier releases.** Their dials still cut the nodes off, and both survivors restarted in 3 of 3 runs. That is then [a network outage beside a dead node](isolation-stops-bucket-with-connected-quorum.md), whose script is the expected failure.
- **Tests:** `TestLateRepliesKeepSessions`, and those of the two designs.
