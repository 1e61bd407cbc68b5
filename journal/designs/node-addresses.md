# Node addresses and cluster identity

**Problem.** A peer was reached at the address in the bucket's config, and only Paxos among the sources changed that. With two
of three sources at new addresses, no quorum could form to record them. The same held for the system bucket, and so for
registration. Two clusters with one secret could not be told apart at all: both call their system bucket ID 1.

| Option | Verdict |
|---|---|
| Resolve node IDs through the directory only | Rejected unbuilt. The system bucket's own sources still could not find each other, and buckets must serve while it is down. |
| Map old addresses to new ones inside the transport | Rejected unbuilt. It is ambiguous when two nodes swap. |
| Order claims by time | Rejected unbuilt. A wrong clock would pin an old address. |
| Numbered claims that their node refutes, as in SWIM | Chosen. They need no storage: a node that has forgotten its generation learns it from the claim that it must replace. |
| Check the recipient in the handshake | Rejected unbuilt. Peer calls and forwarded requests would need separate connections, and a node's cluster changes once while connections stay open. |
| Name the recipient in each frame | Chosen. It costs 8 bytes a frame, and the simulation runs the same check. |

Configs keep their addresses, because clients route by them. `/readyz` therefore waits until the node's configs are updated.
A rule that waited for every copy would keep nearly all nodes unready after a power cut from which one node does not return, so
recoveries that still fail after 10 s do not count.

**Wrong guess.** The cluster ID first lived only in the system config, which a node that is not a source saves after its first poll.
`TestClustersThatShareASecretStayApart` failed in one run: a node that held a bucket of one cluster came back as a member of the
other. The ID is now stored before any config. Such a node then knew its cluster but had no seed in it, so it now also asks the
sources of its buckets for the system config.

**Measured.** Five processes on loopback, `GOMAXPROCS=2`, 1,000 buckets created by c646be4, on a busy 32-core machine, one run each.
A closed old address fails at once; a silent one adds the 1.5 s of the check for a duplicate ID.

| Change of all five addresses | Marks kept | Marks lost |
|---|---|---|
| At once: until all pass `/readyz` | 1.1 s | 1.4 s |
| At once: unreadable buckets afterwards | 0 | 0 |
| Rolling: until each passes `/readyz` | 0.4 to 0.7 s | 0.5 to 0.8 s |
| Rolling: failed S3 reads, without retries | 0 of 839 | 0 of 953 |
