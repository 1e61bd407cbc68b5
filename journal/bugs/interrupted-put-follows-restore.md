# An interrupted put takes effect after a restore

**Fixed for a key that has a version, and open for a new key.** An independent test of fbce5825 found it, with the script
`combinations/interrupted-put-follows-restore`. A put's coordinator crashed with the only accepted copy, a restore succeeded, and
the put became current when the node returned.

**Cause.** A restore wrote nothing for a key that it kept, so the put's instance stayed open.

**Fix.** By A2, a quorum holds the archive row of the current version before any put may replace it. The restore's listing marks
the heads with such a row, and the restore rewrites those, which closes their instances.

**Cost.** A scan of the archive rows for each page of the restore, and a write, which a watch reports, for each kept key with such
a row. Each list item has one more byte. A coordinator of fbce5825 marks no heads.

**Test.** `TestInterruptedPutDoesNotFollowRestore`, `TestRestoreRewritesNoKeptKeyWithoutInterruptedPut`.
`TestInterruptedPutOfNewKeyDoesNotFollowRestore` is an expected failure.

**What remains.** The put of a key without a version archives nothing, so no quorum knows the key. The same holds for a put that
replaces a null version while versioning is suspended. No version is lost, and a second restore repairs it. None of these options
was built.

| Option | Objection |
|---|---|
| Write a head for each kept key | A new key is not listed. Every other key would be rewritten, and reported to watches. |
| Wait for every source | No restore could end while a node is down. |
| Let the returning node propose an empty write against its overdue value | The feed carries accepted values, so its peers may hold the value before that. |
| Void a minority's value from before the restore | A proposer that reaches two of three sources cannot tell it from an acknowledged value. The restore would first have to fence old tokens and complete every value that a quorum knows, and only then void the rest. That changes R7, W5 and the bucket's config. |
| Let the token of every such put store a row on a quorum, as A2 does for other keys | Complete for new keys. But each put of a new key with versioning would take three rounds and two fsyncs instead of two and one, and leave a row to remove. Puts from before the enabling of versioning would stay uncovered. |
| Add a delete marker when the late value is committed | A read can complete the value first, so the object would still appear. |

With a silent source, a restore cannot learn of a key that only this source holds. So every fix either waits for that source, or
changes the plain put or the rules for accepted values. The outcome is that of a put which runs while the restore does, and
[the guarantees](../../docs/reference/guarantees.md#promises) allow a write with an unknown outcome to take effect at any later time.
