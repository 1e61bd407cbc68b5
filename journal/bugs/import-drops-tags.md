# An import dropped all tags

Found by an independent model-run test of fbce5825, with the script `compatibility/import-drops-tags`.

- **Symptom.** The state was `done`, and the objects had no tags.
- **Cause.** An absent `x-amz-tagging-count` in a HEAD counted as no tags.
- **Fix.** The tags are requested unless the count is 0. A store has none if it answers 501 or `NoSuchTagSet`, or ignores the parameter and sends the object. Any other failure fails the object. `--skip-tags` is for a credential that may not read them, and needs cluster version 5.
- **Cost.** Three requests instead of two for an object without tags.
- **Test.** `TestSourceReadsTagsOrFails` in `internal/control/s3import`. `TestImportOptionsNeedFinalizedCluster` in the simulation.
