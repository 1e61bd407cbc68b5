# A secret key that was passed as an access key was logged

Found by an independent test of fbce5825, with the script `rights/misplaced-secret-is-logged`.

**How it showed.** Swapped keys put the secret into the warning `handshake failed`, and `key revoke SECRET` into the audit log.

**Cause.** Both quoted the claimed access key.

**Fix.** `auth.RedactUnlessAccessKey` passes only text with the form of an access key.

**Cost.** A mistyped access key of another form is not logged either.

**Test.** `TestLogsHaveDenialsAndPoliciesButNoMisplacedSecret`.
