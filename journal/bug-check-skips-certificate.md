# `server --check` passed with an unreadable certificate

- **Found by** an independent model-run test of the operator's tools.
- **Symptom:** with a wrong `tls_cert_file` or `tls_key_file`, `--check` exited with 0, and the node then failed to start.
- **Cause:** only the listeners read those files.
- **Fix:** `--check` calls the same `LoadHTTPSConfig`.
- **Test:** `TestServerCheckReadsTheCertificate`.
