# `server --check` passed with an unreadable certificate or an unsafe `mark_dir`

Found by an independent model-run test of the operator's tools.

**Symptom.** With a wrong `tls_cert_file`, `tls_key_file` or `mark_dir`, `--check` exited with 0, and the node then failed to start.

**Cause.** Only the start of a node validated them.

**Fix.** `--check` calls the same `LoadHTTPSConfig` and `ValidateMarkDirectory`.

**Test.** `TestServerCheckReadsTheCertificate`, `TestServerCheckValidatesTheMarkDirectory`.
