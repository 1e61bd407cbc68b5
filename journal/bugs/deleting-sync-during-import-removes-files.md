# A sync from an importing bucket deleted its mirror's files

Found by an independent model-run test of fbce5825, with the script `suspected/deleting-sync-during-import-removes-files`.

- **Symptom.** `rclone sync` exited 0 and removed 293 to 298 of 300 files, although reads of them succeeded.
- **Cause.** A listing never consulted the import.
- **Fix.** A listing is refused until every key of the source with its prefix has been written. See [the design](../designs/listings-during-import.md).
- **Cost.** A large prefix cannot be listed until the copy has passed it. The first listing of a prefix on a node needs the source, and one read for each of its keys there.
- **Test.** `TestListingDuringImportIsCompleteOrRefused` in the simulation. `TestImportSeeds` now checks the listings during the import too. `TestMarkerAndHeadBucketFetchNoKeyOfImport` in `test/watch` shows that HeadBucket does not wait.
