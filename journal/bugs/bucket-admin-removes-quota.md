# The admin of one bucket removed its quota by creating it again

Found by an independent test of fbce5825, with the script `rights/bucket-admin-removes-quota`.

**How it showed.** After DeleteBucket and CreateBucket the key kept its right, and the bucket had no quota.

**Cause.** The first config took nothing from the settings of the previous bucket.

**Fix.** It keeps the limits unless the creator administers the cluster.

**Cost.** None.

**Test.** `TestOnlyClusterAdminRecreatesBucketWithoutQuota`.
