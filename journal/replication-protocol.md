# Replication protocol

**Problem.** A bucket moves while thousands of clients hold an old config. No acknowledged write may be lost, and a dead
server may stall a bucket for 50 ms at most.

The family is fixed (a numbered config in every copy), and the rules R1 to R13 were modelled before any code was written.
This entry records what the implementation had to decide. Options without numbers were reasoned about, not measured.

## Rejected before building

| option | why not |
|---|---|
| switch on wall-clock windows alone | loses writes under clock skew |
| Raft per bucket | an election stalls the bucket just when the retry storm arrives |
| read leases | writes stall until a dead holder's lease ends, and safety would depend on clocks |
| purge tombstones | needs a fenced round among all sources, and interacts badly with R7 and restored disks |

## Decisions

**The fence lives in the log's append lock.** A read-write lock per bucket would make an install wait for the writes in
flight and make readers wait for the install's fsync. Instead each replica has a *pending* state, which changes under the
append lock in log order, and a *durable* state, which is published after the fsync. Writes check the first and reads the
second, so neither waits for the other. A refused write also waits for the fsync, because the config that it returns may
not be durable yet.

**Large bodies are chunks in the feed, and every RPC is unary.** Streaming a body to three sources under one fence would
restart a 5 GB upload at each config change. Staging chunks outside the feed would lose them in a move followed by one
crash. With chunks as feed rows, only the final small entry needs the token, and a move carries an unfinished upload along.

**An accepted R7 value is a hidden entry whose version is the ballot.** "Import keeps the higher ballot" is then the
ordinary entry rule, and verification, fingerprints and chunk pinning need no second path. It opened one hole that the
model does not have, because there the row carries its value: the source can drop the instance between the end page and
the fetch, and the puller would then hold neither the accepted value nor the entry that superseded it. The puller now
fetches that entry when an instance has gone.

**Evidence is collected at one config version.** The model keeps R9 and R11 evidence across versions, with
`joint_version` and incarnation checks to void it. Here it is a local variable of one step, and a new version starts the
step again. Cursors make the repeat cheap. Only verification is repeated in full, and only if a source reboots during the
joint phase.

**`lost` is derived, not stored per bucket.** The store remembers the incarnations since its disk was last lost. A source
is lost if its config says so or names an incarnation outside that list. A flag per replica would have marked a new,
empty node as lost for every bucket that it had not yet installed when the power failed. The list also catches a restored
and rebooted disk as soon as it sees a config that names an incarnation from after the backup.

**Anti-entropy is announced, with fingerprints.** Polling costs every pair of nodes a message even when idle. Plain
announcements make six feed reads and six cursor writes of every write, although all three copies nearly always have it
already. With a content fingerprint in the announcement, equal copies only advance a cursor in memory. The same shortcut in
the feed request makes recovery after a power cut constant-time per bucket.

**A late window is extended, but the planned time is kept.** If the extension replaced the planned time, a finished
backfill would have to wait for its own estimate. The move record keeps `ScheduledAt`, and the joint config may come at
any time after it.

**A forced recovery is a joint config.** A config with one source would acknowledge writes on one copy. With the survivor
as the old set and two joining sources, every quorum has two copies, and R9 finishes the rebuild with no new code.

**A losing conditional write can say that it stored nothing.** Once the base is two versions old the winner is unknown.
Reporting an unknown outcome each time would make counters and locks awkward to build. The coordinator knows whether it
ever offered its own value, and the client knows whether another attempt exists, so together they can usually report a
plain conflict (`CodeSuperseded`).
