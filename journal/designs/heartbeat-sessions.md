# Heartbeat sessions

Problem: a machine that resumes from a snapshot of its memory keeps its incarnation and has forgotten its later votes. Checkpoints
found that only after it had voted again, so about 700 lines repaired forked keys and merged forked configs.

## Decision

A rollback breaks connections, so a new peer connection waits for a proof (R18), and the repairs are deleted.

| option | result |
|---|---|
| VM generation ID | older kernels lack an interface, and the notification races with requests |
| clock jumps | a guest's clock can resume unchanged |
| checkpoints | they lag behind the votes |
| a round trip on an older TCP connection | the transport replaces a connection after 3 s of silence, so each such fault would restart the node |
| **numbered sessions, which outlive a connection by 60 s** | chosen |

The first four were reasoned, not built.

## Wrong guesses

| guess | what happened | rule |
|---|---|---|
| Four random partners suffice, or those that a node learns of first. | Restarts cascaded. | Eight, by hash, with the zones in turn. |
| Only the first session of a process needs trust. | The node depended on one partner. | All openings that precede the first session are trusted. |
| Any trusted session is a proof. | A partner that had missed heartbeats since before the snapshot answered first, and a read was stale. Its connection is new, while the others must time out. | An interrupted session counts once the other partners have answered or are silent. |
| Any heartbeat keeps a session alive. | With the replies lost, the number stood still, and a snapshot of any age continued the session. | Only a new number extends it. |
| Five failed rounds after a request for a proof mean that the partners are gone. | The connection had timed out with the network. Three outages of 12 s, 0.3 s apart, caused 41 restarts in eight clusters of six processes. | Only consecutive rounds with a waiting connection count: 0 restarts. |
| Those rounds are consecutive if a peer keeps dialing. | Its handshake timed out first, and it backed off. The last node of a cluster never restarted, so new nodes could not reach it. | Gaps of 5 s count as consecutive, and one round suffices after 60 s without a proof. |
| A proof may ask all partners. | Initializing 1,000 nodes cost the median node 250 heartbeat messages, and the first node 25,022. | It asks one, and all after 20 ms: 50, and under 5,000. |
| One partner always suffices. | A fast rolling restart of three nodes went unnoticed until no session was left. | An opening from a partner makes the node ask all. |
| Every opening can wait for a proof. | Two new nodes waited for their common first partner, which had crashed. | Not in the 2 s after a node's first session. |

The outages were an nftables rule that dropped all TCP packets of `reelstore dev`, in a network namespace. On three and six nodes, 70 s with 30%
packet loss restarted no node. An outage of 70 s restarted each node once, and the cluster was healthy 1.4 and 2.4 s after its end.

## A quorum that is cut off from its partners

From ten nodes on, two sources need not be partners. Cut off from the rest, they could open no connection to each other, and restarted when one waited.

| option | result |
|---|---|
| Prefer co-sources as partners | Reasoned only. A node with 70 partitions has up to 140, so most pairs stay without a session. |
| A session with every co-source, and heartbeats in turn | Reasoned only. A session that is asked every 18 s proves nothing about a younger snapshot, although later writes have broken the connection. |
| **Once all partners are silent, a ping over an older peer connection** | Chosen. It sends nothing in normal operation, and an intact peer connection is already outside the fault model. |

The test at first dropped the first announcements, which open those connections, and failed in 3 of 10 runs.

Since [cells](cells.md), a node shares most of its partitions with two others, which voids the objection to the first option. The four
nodes with the most shared partitions are now partners, at no further heartbeats. What remains: two sources that are not among each other's
four, and that lose their connection together with all partners, wait until a partner returns, and restart after 60 s.

## Restarts of healthy nodes

An independent test of fbce5825 found that rolling reboots and overload made nodes restart themselves. A restarted copy needs both others
(R11), so each such restart beside a stopped node was an outage.

| rule | why a rollback gains nothing from it |
|---|---|
| An opening offers the reverse session. The receiver trusts it after the proof that the opening already needed. | A proof that began after the session existed is the old condition for trust. |
| The adopted session inherits the failures of the one that it replaces. | An offer over a link that works in one direction must not clear an interruption. |
| A session that a node gives up is advanced by two numbers. | Its partner would otherwise let an earlier snapshot continue it for 60 s. fbce5825 had this gap whenever it changed partners. |
| An offer is adopted once, and an adopted session whose first reply is ahead is dropped. | A dropped session gives no proof. A duplicated opening would otherwise look like a rollback, as it did in 14 seeds of a trial. |
| A heartbeat that times out is repeated with a timeout of 30 s. That reply advances the number, but is no proof and ends no silence. | The session lives only while its number rises, which contradicts older snapshots. |
| A node waits for silent partners until its sessions have ended. | It opens no connection meanwhile. |
| A ping is a proof also without any session, and an open peer connection postpones the restart. | The ping needs a connection that has survived the rollback. |

The last two rules stay within the exception of the fault model, but use more of it. A rolled-back node whose partners are silent now has 60 s
instead of about 5 s to meet one that has heard nothing since the snapshot. One with an idle connection that survived gets a proof from it after its
sessions have expired, where before it could only vote over that connection until it restarted.

The offer travels in the unused `Number` of an opening. fbce5825 ignores it and draws its own ID, so it needs no cluster version.

| option not taken | reason |
|---|---|
| Drop any session whose first reply is ahead | For a session that the node has opened itself, that is evidence of a real rollback. |
| One ID for both directions, to recognize duplicates | Built first. A duplicate that reached the next process recreated a running session at number 0: false rollbacks in 2 of 400 seeds. |
| Always wait 60 s, also for partners that refuse connections | The last node of a cluster would be unreachable for a minute, although a closed port shows that the sessions are gone. The count of five rounds remains for this case. |
| A long timeout for every heartbeat, with a separate timer for silence | That timer would not grow with slow handshakes, as the transport's does. Reasoned only. |
| A session in the handshake of every peer connection, with numbers that rise with its traffic | It would cover every pair of sources, but changes the transport. Not built. |
| Count a partner as silent after one failed new connection | See [the open bug](../bugs/reads-fail-with-connected-quorum.md). |

## Resuming an expired session

**Built, and removed.** Commits 75b9846f, a3737cc3, cf58549b and e4dc75a0 hold it, with its tests. It passed the retry storm with the clients of fbce5825's design in 8 of 8 runs, and the
network outage of 70 s. But a review showed, by reasoning, that it weakens R18: if a partner's hardware clock loses *d* seconds during an outage of over 60 s, a snapshot aged *d* − 0.6 to
*d* + 1.6 s passes. That takes a coincidence, while the outage takes only two faults. It was removed all the same, because linearizability is promised whatever the clocks say, and the outage loses nothing.
The rest of this section describes that build.

On real processes, the retry storm still restarted both survivors. `ss` showed why: the heartbeats' connection had a round trip of 10 s and a retransmission
timeout of 32 s, the silence timeout had closed it, and no dial succeeded within its 1.5 s. For 90 s the overload was a network outage, so
there was no late reply to accept. The first simulation delayed replies, but lost none, which was the wrong guess.

| option | result |
|---|---|
| A connection for heartbeats with long timeouts | Reasoned only. With the round trip above, three lost segments in a row outlast the session. |
| A partner stops the session's timer while it is overloaded | Unsafe: a node's stop causes that overload, and its snapshot of any age would pass. |
| A session never expires once its partner is the only live one | Unsafe: a machine that votes for a second after its snapshot and is restored the next day would pass. It also covers only three nodes. |
| Exclude the dead source by a config | Changes R2, R11 and R12, and still restarts the nodes. Not built. |
| **The node proves that it has run throughout** | Built. It covers every cluster size, and network outages too. |

The node counts its *running time*: it reads the clock four times a second, and one interval adds at most 1 s. Each reply within 300 ms gives it the
offset of the partner's clock, and each request carries the reading that it predicts from that. An expired session continues only if the prediction is within 0.6 s.

**Why a snapshot gains nothing.** Let a snapshot be restored at age *a*.

- If the machine's clock resumes unchanged, the running time lacks *a*. If it jumps, it lacks at least *a* − 1 s. The offset was taken on arrival and the prediction
  on sending, so transit only makes the prediction earlier. It therefore passes only for *a* ≤ 1.6 s, plus drift: 0.36 s at 100 ppm in the hour for which a
  session is kept. The fault model already excepts snapshots under 2 s, which live heartbeats do not contradict either.
- The offset changes only with a reply that continues the session, so a restored node cannot learn the new one from a refusal.
- The first number after the expiry does not renew the session, because it contradicts no snapshot from the outage. The second does, as of the first one's arrival.
- Sessions that have not expired, trust, interruptions and the wait for other partners are unchanged. A node that waits longer opens no connection meanwhile.

**What is new in the assumptions.** A snapshot under 2 s old now passes in an outage of over 60 s too, where the restart used to catch it. And the clocks must run at the real rate:
`CLOCK_MONOTONIC_RAW` is used because NTP would slew the monotonic clock of a restored machine until the missing time is made up. A hypervisor that
did so to the hardware clock, or that stopped the partner's clock for just the snapshot's age, would hide a rollback if no heartbeat passed meanwhile. The 60 s rested on the partner's clock before.

**Liveness.** A refusal after a round trip above 300 ms may be due to the delay, so it ends no session. A node that has such a session waits for silent partners until 20 rounds
have failed a waiting connection, which can delay the restart of a cluster's last node by 40 s of dials. Stalls add up by what each exceeds 1 s, so
a node that does not run for 1.6 s during the outage restarts as before. So does one beside partners of fbce5825, which skip the trailing field; it needs no cluster version.

## Removing each rule

| removed | a test that fails |
|---|---|
| the proof | `TestRollbackBetweenPrepareAndAcceptChoosesNoLowerBallot`, six more scripted tests, and 7 of the seeds 1-600 |
| the caller's proof, or the receiver's | `TestRolledBackSourceServesNoRequest` |
| a new session is untrusted | `TestRollbackOutlastsSessionsOfPartnersThatWereCutOff` |
| sessions expire; only a new number extends them | `TestRollbackAfterLongLossOfHeartbeatRepliesServesNoStaleRead` |
| an interrupted session waits for the others | `TestInterruptedSessionDoesNotOutrunEvidenceOfRollback` |
| that wait ends | `TestInterruptedSessionSufficesOnceOtherPartnersAreSilent` |
| only consecutive rounds with a waiting connection count | `TestConnectionThatHasTimedOutRestartsNoNode` |
| gaps of 5 s; 60 s without a proof | `TestNodeWithoutPartnersRestartsForRepeatedConnections` |
| an older peer connection is a proof | `TestQuorumThatIsCutOffFromAllOtherNodesKeepsServing` |
| only once all partners are silent | `TestPeerConnectionIsProofOnlyOncePartnersAreSilent` |
| an opening offers a session | `TestOfferedSessionOutlastsStopOfOtherPartners` |
| an offer is trusted only after a proof | `TestRolledBackNodeAdoptsNoOfferedSession` |
| a replaced session is advanced | `TestOfferInvalidatesReplacedSessionAndIsAdoptedOnce` |
| a node waits for silent partners | `TestNodeWaitsForSilentPartners` |
| late replies renew a session | `TestLateRepliesKeepSessions` |
| an open peer connection postpones the restart | `TestOpenPeerConnectionOutlastsSessions` |
| peers are preferred | `TestSourcesOfBucketAreHeartbeatPartners` |
| the session with a removed node is closed | `TestRemovedNodeGetsNoHeartbeats` |

At first no seed failed without the proof: the first periodic heartbeat stopped the node before any request. A simulated rollback now also loses
the node's heartbeats for up to 4 s, as its broken connections would.
