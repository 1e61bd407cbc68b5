# A bucket's ownership lacked two guards that its ACL has

Found by an independent model-run test of the access rules.

| Symptom | Cause | Fix |
|---|---|---|
| The holder of a version 2 URL for DeleteBucket, which is refused, could append `ownershipControls` and turn object ACLs on. | Version 2 does not sign that subresource. | Those operations need a URL of version 4. |
| CreateBucket with `BucketOwnerEnforced` first created a bucket with object ACLs on. If its second step failed, a retry got 409. | As in [bucket-acl-set-in-second-step.md](bucket-acl-set-in-second-step.md). | The ownership is part of the first config. |

**Tests.** `TestV2URLDoesOnlyWhatWasSigned` and `TestOwnershipIsInFirstConfig` in `test/s3`.
