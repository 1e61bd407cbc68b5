# An object with a non-ASCII tag could not be imported

Found by an independent model-run test of fbce5825, with the script `connectors/import-fails-on-non-ascii-tag`.

- **Symptom.** The tag `title=Café` failed every pass, and every read of the key. So did an empty last part in SeaweedFS.
- **Cause.** The library admits only ASCII in tags. SeaweedFS closes the connection if it is asked for an empty part.
- **Fix.** The import decodes the document itself. It does not ask for a last part if the others make up the object, and checks that object by size.
- **Cost.** The size of the last part is requested after the others.
- **Test.** `TestSourceReadsTagsOrFails` and `TestOnlyStoreCanWaiveChecksum` in `internal/control/s3import`.
