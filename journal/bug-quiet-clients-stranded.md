# Quiet clients fail beside a healthy quorum

Found by independent model-run tests at scale and of recorded requests.

**Symptom.** While one zone was silent, 19 to 26 of 1,500 clients failed for 10 to 17 s. During a move, a client whose only connection
led to the destination, and whose dial budget was spent, sent no request at all.

**Cause.** A client without dial budget could dial only if it had no connection, and one that it could not use counted too. In the
first case, both of its dials went to the silent zone. In the second, the first round considered a pending source neither as a source nor
as a forwarder.

**Fix.** A source that does not serve clients may forward. A connection whose ping has been unanswered for 0.5 s does not count, unless a
node has reported an overload within 10 s. A client that meets both an overload and a silent node still waits for those 10 s.

**Tests.** `TestQuietClientLeavesASilentZone` and `TestQuietClientForwardsThroughTheDestinationOfAMove` in `internal/dispatch`.
