# An interrupted put takes effect after a restore

**Open.** An independent test of fbce5825 found it, with the script `combinations/interrupted-put-follows-restore`. A put's coordinator
crashes with the only accepted copy, a restore succeeds, and the put becomes current when the node returns. No version is lost, and a
second restore repairs it. `TestInterruptedPutDoesNotFollowRestore` shows it.

A restore writes nothing for a key that it keeps, so the put's instance stays open. No option was built.

| Option | Objection |
|---|---|
| Write a head for each kept key | A key that only the interrupted put has written is not listed. Every key would be rewritten, and reported to watches. |
| Wait for every source | No restore could run while a node is down. |
| Void a minority's value from before the restore | A proposer that reaches two of three sources cannot tell it from an acknowledged value. The restore would first have to fence old tokens and complete every value that a quorum knows, and only then void the rest. That changes R7, W5 and the bucket's config. |
