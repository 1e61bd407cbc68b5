# A standby published an object that its origin kept private

Found by an independent model-run test of the access rules.

**Symptom.** An object had the ACL `public-read` in a bucket whose ownership `BucketOwnerEnforced` turned that ACL off. An anonymous
read got 403 from the origin, and 200 from its standby.

**Cause.** An object's ACL is copied with the object, but the bucket's ownership only at the handover.

**Fix.** A standby is created with `BucketOwnerEnforced`, so nothing in it is public until the handover brings the origin's settings.
After a forced promotion or a detachment, its operator sets the ownership, as with the ACL and the policy. Following the origin's
setting instead would leave the object public during an outage of the link.

**Test.** `TestStandbyIgnoresObjectACLsUntilHandover` in `test/watch`.
