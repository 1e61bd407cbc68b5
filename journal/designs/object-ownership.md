# Object ownership

A writer must not publish unless the admin has allowed it, and public objects must stay public. Release fbce5825 stores one boolean,
so its buckets do not show whether an admin has chosen `BucketOwnerPreferred`.

| Default for a bucket without controls | Result |
|---|---|
| `BucketOwnerEnforced`, as in Amazon S3 | Public objects become private at the upgrade. Rejected. |
| Existing ACLs apply, and nobody may set one | Breaks admins' programs for no gain, since an admin can publish by a policy. Rejected. |
| Existing ACLs apply, and setting one needs the admin right | Chosen. |

| Storage of the two values that allow writers | Result |
|---|---|
| A new field of `Settings`, at cluster version 5 | Until the finalization, either every writer may publish, or no admin can allow it. Rejected. |
| `Settings.ClusterID`, which only the system bucket uses | Nodes of version 4 keep it and ignore it, so the rule and its opt-in both work on each upgraded node. Chosen. |

A node of version 4 that acknowledges one of those two values does not store it. Upgraded nodes then refuse writers, which is safe.
