# A denied read and a read of the settings asked an import's source

Found by an independent model-run test of the access rules.

| Symptom | Cause | Fix |
|---|---|---|
| An anonymous GET in a private bucket made the cluster download the key from the import's source. It got 503 if that failed, and 403 for an absent key. | The gateway reads an object to learn its ACL, and a read fetches an unwritten key. | During an import, a caller whom only an ACL could admit gets a read that fetches nothing first. An import copies no ACL. |
| While the source failed, a put with an ACL got 503. So would every request that confirms the bucket's settings. | `ProbeSources` read the key `-`, which was fetched too. | During an import it lists that prefix. |

A node that has not learned of the import yet still fetches, until a reply brings it the config.

**Test.** `TestDeniedReadFetchesNoKeyOfImport` in `test/watch`.
