# A re-created split bucket repeated config versions

Found by an independent model-run test of reconfiguration.

**How it showed.** After three splits, a deletion and a creation, the config version of one key fell from 10 to 8.

**Cause.** The new bucket continued from the root's last version. The other partitions advance by themselves, and usually pass it.

**Fix.** A deletion records the sealed config of each partition in the directory. The next bucket starts 1,000 above the highest, which
leaves room for the versions that a partition still chooses under the seal.

**Cost.** The sources finish the deletion of a split bucket only while the system bucket is up.

**Test.** `TestRecreatedBucketStartsAboveEveryPartition`.
