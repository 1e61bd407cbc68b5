# A listing's marker fetched a forbidden key

Found by an independent model-run test of fbce5825, with the script `rights/version-marker-fetches-forbidden-key`.

- **Symptom.** With `version-id-marker=null`, a caller that may list only `public/` made the cluster download a private key, and learned from the duration that it exists.
- **Cause.** The marker's key was read before any check, and a read fetches an unwritten key.
- **Fix.** A marker outside the prefix is not read, because none of its versions can be in the page. For one inside, the right on versions is checked first.
- **Cost.** None.
- **Test.** `TestMarkerAndHeadBucketFetchNoKeyOfImport` in `test/watch`.
