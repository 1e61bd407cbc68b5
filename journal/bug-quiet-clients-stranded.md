# Quiet clients fail beside a healthy quorum

Found by independent model-run tests at scale and of recorded requests. Open.

**Symptom.** While one zone was silent, 19 to 26 of 1,500 clients failed for 10 to 17 s. During a move, a client whose only connection
led to the destination, and whose dial budget was spent, sent no request at all.

**Cause.** A client without dial budget may dial only if it has no connection, and a connection that it cannot use counts too. In the
first case, both of its dials went to the silent zone. In the second, the first round considers a pending source neither as a source nor
as a forwarder.

**Tests.** `TestQuietClientLeavesASilentZone` and `TestQuietClientForwardsThroughTheDestinationOfAMove` in `internal/dispatch`.
