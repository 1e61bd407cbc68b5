# A config had two encodings under one version

**Found by** independent model-run tests of the upgrade and of reconfiguration.

**Symptom.** After the upgrade from `c646be4` and one replaced disk, a bucket's moves, drains and repairs stayed joint for
good, with `key "\xffh/0000000000000001" has two contents`.

**Cause.** Each source encodes the history entry of a config when it installs it, and any node may record a config in the
directory. Both entries take the config's version as theirs. `Config` had gained fields, so a source that installed an old
config after the upgrade stored other bytes under the same version, and verification (R9) refused the move.

**Fix.** Verification and `bucket verify` compare these two kinds of entry by key and version only
(`routing.IsConfigKey`). Stalled moves commit once the destination runs this release. A stable encoding would not have
healed them, because released binaries have already written both forms.

**Cost.** Verification no longer notices two different configs of one version in these entries. `Registry.Install` still
refuses such a config, and each copy's checksum still detects damage.

**Tests.** `TestMoveCommitsWithConfigsOfTwoEncodings`, `TestVerificationAcceptsTwoEncodingsOfRecordedConfig`.
