# A read during an import created an object

Found by an independent model-run test of fbce5825, with the script `connectors/read-during-import-creates-object`.

- **Symptom.** A read of `/removed` brought back the content of `removed`, which a client had deleted.
- **Cause.** MinIO and SeaweedFS normalize paths, and a successful HEAD counted as proof of the key.
- **Fix.** That of [the anonymous read](anonymous-read-exposes-import-source.md). A listing with the key as its prefix is not enough: for the prefix `a//b`, SeaweedFS 4.18 lists its object `a/b` under the key `a//b`. The listing of the parent also turns MinIO's 400 for such keys into a 404.
- **Cost.** The same.
- **Test.** `TestFindObjectNeedsExactKey` in `internal/control/s3import`.
