# Versioning that was enabled on a standby kept no versions

Script `combinations/standby-versioning-keeps-no-versions`, from an independent test of fbce5825. The command succeeded, and the origin's overwrites still destroyed the standby's objects.

**Cause.** `updateSettings` ignored the site role.

**Fix.** The proposal of the config refuses, on a standby, every setting that comes from the origin. The quota is the standby's own, and can still be set.

**Cost.** A standby can no longer be made public, or given CORS rules, before its promotion.

**Test.** `TestSettingsWithoutEffectAreRefused`.
