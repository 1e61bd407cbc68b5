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
