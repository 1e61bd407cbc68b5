# A handed-over origin acknowledged changes of settings

Script `connectors/handed-over-origin-accepts-settings`, from an independent test of fbce5825. PutBucketAcl `private` got 200 from the old cluster, and the bucket stayed public.

**Cause.** `updateSettings` ignored the site role.

**Fix.** The proposal of the config refuses with `WrongCluster`. A change under the fence is accepted, because the commit succeeds it and passes it to the standby.

**Cost.** None.

**Test.** `TestSettingsWithoutEffectAreRefused`.
