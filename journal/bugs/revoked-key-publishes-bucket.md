# A revoked key published its bucket through a request that it held open

Found by an independent test of fbce5825, with the script `combinations/revoked-key-publishes-bucket`.

**How it showed.** A PutBucketPolicy sent spaces until `key revoke` had succeeded, and then its policy, which took effect. So did a PUT, a form, a part,
Complete, tags, DeleteObjects and CreateBucket.

**Cause.** The gateway looked the key up once, before the body.

**Fix.** The request's context has a credential check, which looks the key up again and tests the expiry. The dispatcher runs it before each
token, chunk, put and change of a version, and `requester.CheckWaiting` before each write of a command. The steps that finish a decided
command or upload drop it, because the sweeper would finish them anyway. The rights of a key never change, so they need no second test.
A watch had the same gap within one round, and now checks its key after the round too.

**Cost.** One lookup in the node's copy of the directory for each such step. An upload gets 503 if its gateway can no longer confirm the key.

**Test.** `TestHeldRequestStoresNothingAfterRevocation`, `TestWatchRoundDeliversNothingAfterRevocation`.
