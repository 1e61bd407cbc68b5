# An import took a proxy's 404 for an absent key

Found by an independent model-run test of fbce5825, with the script `connectors/import-takes-proxy-404-for-absent-key`.

- **Symptom.** While the source was down, a GET of an existing key gave 404, and a put with `If-None-Match: *` replaced it.
- **Cause.** A HEAD has no error document, so every 404 became `NoSuchKey`.
- **Fix.** Only a valid listing proves a key absent. `ErrNotFound` is gone.
- **Cost.** The listing replaces the HEAD for an absent key, and precedes it for a present one.
- **Test.** `TestOnlyValidListingProvesKeyAbsent` in `internal/control/s3import`.
