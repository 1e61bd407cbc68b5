# A network outage of 70 s stops all buckets until a third node returns

**Open.** An independent test found it. [`suspected/isolation-stops-bucket-with-connected-quorum`](../../test/knownissues/testdata/suspected/isolation-stops-bucket-with-connected-quorum/run) shows it, as an expected failure of `TestScripts`. [A fix that trusts hardware clocks](../designs/heartbeat-sessions.md#resuming-an-expired-session) passed the script, and was removed. The one below is a suggestion.

- **Kind:** outage.
- **Trigger:** one of three nodes is down. The other two cannot reach each other for 70 s. Neither process crashes.
- **Expected:** the two serve again once they are connected. **Got:** both restart themselves, and reads still get 503 when the script ends 25 s later. `cluster status` says to start the third node or to confirm two disks.
- **Repeats:** 3 of 3 runs. **Control:** an outage of 40 s; a read succeeds 0.7 s after it.
- **Cause:** the sessions expire after 60 s (`internal/quorum/continuity/state.go:22`), so both nodes take a new incarnation (`monitor.go:204`). R11 then needs all three sources.
- **Fix:** the fault bound allows one rollback per bucket. So two sources that each hold the other's last heartbeat number, and agree on both, could continue at any age if the third has not voted since. Without evidence of the latter, this is a choice between this outage and the detection of memory snapshots, which could be a setting.
