# Nodes accepted temporary credentials with any lifetime

Found by an independent test of fbce5825, with the script `rights/temporary-credentials-outlive-seven-days`.

**How it showed.** A token from the documented formulas, with 100 years left, read and wrote over both protocols.

**Cause.** Only the issuer checked `MaxGrantLifetime`.

**Fix.** `Grant.CheckExpiry` also refuses more than 7 days and the 15 minutes of skew that a signature may have.

**Cost.** Such a token is refused until its last 7 days.

**Test.** `internal/transport/auth/grant_test.go`.
