# A store whose ETags only look like MD5s could not be imported

Found by an independent model-run test of fbce5825, with the script `compatibility/import-refuses-opaque-etags`.

- **Symptom.** Every object of `minio --no-compat` failed with `the body has ETag ...`.
- **Cause.** Only KMS encryption marked an ETag as opaque.
- **Fix.** An ETag of zeros is opaque. Any other cannot be told from the MD5 of a corrupt body, so the operator declares it with `--size-only`, which the failure names. The script passes with `IMPORT_FLAGS=--size-only`.
- **Cost.** The flag needs cluster version 5.
- **Test.** `TestOnlyStoreCanWaiveChecksum` in `internal/control/s3import`.
