# The server misread paths and secret files

**Found by** an independent model-run test of the configuration.

**How it showed.** `data_dir = "~/data"` made a directory called `~`. A second `--data-dir` silently won. A byte order mark in the secret file was
reported as a wrong length. `--check` passed without a usable secret file.

**Cause.** Paths were plain strings, only the config file was decoded as text, and `--check` never opened the secret file.

**Fix.** A path that starts with `~` and a second data directory are refused. Expanding `~` would have started a node that already uses such
a directory on an empty one. The secret file is decoded like the config file, and `--check` reads it.

**Cost.** A node that uses a directory called `~` needs `./~` in its settings.

**Test.** `TestAmbiguousPathsAreRefused`, `TestSecretFileMayStartWithByteOrderMark` and `TestServerCheckReadsTheSecretFile`.
