# An old client's large put had a misleading error

Found by a review of the upgrade.

**Symptom.** The command line of `1d635da` got `the token of chunk ... was not issued for this ID and body` for a put of 3 MB.

**Cause.** That commit has today's wire version, so the handshake passes, but it sends no chunk tokens.

**Fix.** The refusal of a chunk without a token says to upgrade the client.

**Test.** `TestChunkWithoutTokenAsksForUpgrade`.
