# An S3 upload completed after its temporary credentials had expired

Found by an independent test of fbce5825, with the script `rights/s3-upload-completes-after-expiry`.

**How it showed.** A PUT that began before the expiry replaced an object that was written after it.

**Cause.** The gateway tested the expiry once, before the body.

**Fix.** The [credential check](revoked-key-publishes-bucket.md) tests it before each step that stores.

**Cost.** An upload that outlasts its credentials gets 400 `ExpiredToken`. Amazon S3 would accept it.

**Test.** `TestHeldPutStoresNothingAfterExpiry`.
