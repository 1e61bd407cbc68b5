# An import ended as `done` without most of its objects

Found by an independent model-run test of fbce5825, with the script `connectors/import-done-without-objects`.

- **Symptom.** After 10 s of a maintenance page with status 200, the import was `done` with about 300 of 1,500 objects.
- **Cause.** The library decoded any XML as an empty last page, and a new pass forgot the totals of the one before.
- **Fix.** A listing must be a complete `ListBucketResult` that fits its query, also in the check at the start. No pass ends the import if it lists fewer objects than an earlier one. The two listings of a pass are compared by a digest of their keys, besides the totals. A response about a part waives the MD5 only if it is the store's own: an error document that refuses the number, or a response with the object's ETag or size.
- **Cost.** Four fields in the saved progress. A worker of fbce5825 drops them, and the pass then compares only totals. An import from a source that loses objects between passes is `failed` until it is repeated.
- **Test.** `TestOnlyValidListingProvesKeyAbsent` and `TestOnlyStoreCanWaiveChecksum` in `internal/control/s3import`. `TestImportIsNotDoneAfterListingShrinks` and `TestImportComparesKeysOfItsListings` in the simulation.
