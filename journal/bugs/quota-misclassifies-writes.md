# A quota refused reads and deletes during an import, and admitted some copies

Found by an independent model-run test of the access rules.

| Symptom | Cause | Fix |
|---|---|---|
| During an import into a full bucket, a read or a versioned delete of a key that had not arrived got 503. | Both wait for the import's write of that key, which the quota refused. | A quota does not apply to an import, as it does not to a standby. Only an admin of all buckets can start one. |
| A copy succeeded in a full bucket if a version's removal had made its source current. | The copy carried the source's version state, so its token was requested as that of a delete. That also skipped the token's check of free space. | The dispatcher classifies a write by its content. The coordinator replaces that state anyway. |

**Tests.** `TestQuotaBlocksNoReadOrDeleteDuringImport` in the simulation, and `TestQuotaRefusesCopyOfPromotedVersion` in `test/s3`.
