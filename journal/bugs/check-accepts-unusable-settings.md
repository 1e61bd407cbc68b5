# `server --check` accepted settings with which no server starts

A lead of an independent model-run test.

**Symptom.** It accepted a `mark_dir` that is a file or a dangling symbolic link, and two listeners on one address.

**Cause.** Only `mkdir` and `bind` refused those, and `--check` runs neither.

**Fix.** The validation refuses them. It resolves no host names, so an overlap of `localhost` and `127.0.0.1` still shows only at the start.

**Tests.** `TestValidateMarkDirectoryRequiresDirectory` and `TestListenAddressesMustNotOverlap` in `internal/app/server`.
