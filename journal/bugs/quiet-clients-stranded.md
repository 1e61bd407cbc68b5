# Quiet clients fail beside a healthy quorum

Found by independent model-run tests at scale and of recorded requests.

**Symptom.** While one zone was silent, 19 to 26 of 1,500 clients failed for 10 to 17 s. During a move, a client whose only connection
led to the destination, and whose dial budget was spent, sent no request at all.

**Cause.** A client without dial budget could dial only if it had no connection, and one that it could not use counted too. In the
first case, both of its dials went to the silent zone. In the second, the first round considered a pending source neither as a source nor
as a forwarder.

**Fix.** A source that does not serve clients may forward. A connection whose ping has been unanswered for 0.5 s does not count, unless a
node has reported an overload within 10 s. A client that meets both an overload and a silent node still waits for those 10 s.

**Tests.** `TestQuietClientLeavesASilentZone` and `TestQuietClientForwardsThroughTheDestinationOfAMove` in `internal/access/dispatch`.

## A partitioned zone

**Symptom.** With one zone partitioned from the others, but not from the clients, 0 to 2 of 1,500 puts still failed in each run, and about ten took 2.4 s.

**Cause.** A trace of their attempts showed three nodes of that zone in a row. The first held the request and answered pings, so each hedge
waited another 1.2 s, even after the previous hedge had failed. After two dials the budget was spent, and the live connections forbade a third.
With a `Timeout` below 1.2 s, no hedge was sent at all.

**Fix.** All attempts of a call share one wait of 1.2 s, or half of the timeout. After it, each node gets 200 ms, and the first round may dial
without budget. A reported overload or a queued handshake keeps the old limits.

**Cost.** A request to a bucket that hangs on every node dials its sources earlier.

**Test.** `TestQuietClientLeavesAPartitionedZone`.
