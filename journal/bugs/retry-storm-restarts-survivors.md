# A retry storm restarted both surviving copies

- **Script:** `overload/retry-storm-restarts-survivors`, from an independent test of fbce5825.
- **Symptom:** after 75 s of overload with one of three nodes down, both others restarted themselves, and no bucket served again.
- **Cause:** a reply after 2 s was discarded, so the number stood still, and the sessions expired after 60 s although both processes ran.
- **Fix:** a heartbeat that times out is repeated with a timeout of 30 s, and that reply renews the session. A node with an open peer connection does not restart. [The design](../designs/heartbeat-sessions.md#restarts-of-healthy-nodes) has the argument for safety.
- **Cost:** one more heartbeat for each that times out, and a ping to each connected peer in every round in which all partners are silent.
- **Limit:** an overload that lets no reply pass for 60 s, and also breaks every peer connection, is indistinguishable from a network outage of that length.
- **Tests:** `TestLateRepliesKeepSessions`, `TestOpenPeerConnectionOutlastsSessions`.
- **Still open:** the fix passes only in the simulation. In the one run of [the script](../../test/knownissues/testdata/overload/retry-storm-restarts-survivors/run) on an idle machine, both survivors still restarted themselves, and no request succeeded afterwards. The cause of that has not been traced.
