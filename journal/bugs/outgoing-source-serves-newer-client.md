# An outgoing source served a client that knew it as leaving

Found by seed 432301 of the simulation, at `f286b0d`.

**How it showed.** The check of promise 3 failed: a source acknowledged a put that named the joint config in which it is leaving. Nothing was lost,
since a quorum stored the put under the earlier config, and R9 copies such writes. The seed depends on the goroutine schedule, and its reruns passed.

**Cause.** The joint config was chosen, but no source of the old set had installed it. A node that is behind a client serves under its own config if
a quorum has nothing newer. The documents said that it refuses, and that no leaving source acknowledges a write.

**Fix.** If a quorum has nothing newer, the client can be only one chosen version ahead. The two sources that this version can take out of service,
the outgoing and the joining one, now refuse. The others still serve, so the client does not wait for the acceptors to finish the proposal.

**Test.** `TestOutgoingSourceRefusesClientAheadOfQuorum` scripts that state, and failed without the fix.
