# A write with an ACL needed the quorum of another partition

Script `rights/acl-request-needs-first-partition`, from an independent test of fbce5825. PutObject with `x-amz-acl` got 503 for a key of a healthy partition.

**Cause.** The gateway confirmed the settings by a read of the key `-`.

**Fix.** It reads the request's own key or prefix. A majority of every partition has each acknowledged change (R17). Only requests without a key still use `-`.

**Cost.** None.

**Test.** `TestRequestWithACLNeedsOnlyPartitionOfItsKey`.
