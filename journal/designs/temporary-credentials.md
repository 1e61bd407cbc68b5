# Temporary credentials and public objects

80,000 phones need credentials of their own, and the directory must not grow or change with them.

| Option | Result |
|---|---|
| A directory record for each phone | A write for each login, and a copy on every node. Rejected. |
| An STS endpoint that signs with the cluster secret | A request for each login, and a rotation of the secret would end all credentials. Rejected. |
| The secret key is a MAC of the token under the parent's secret | No request and no state. Revoking the parent ends them. Chosen. |

Each token has its own access key, because SDKs may cache signing keys by access key. The directory does not have that key, so code
that does not know about grants denies it. The check for revocations runs once for each parent, not for each phone.

Both protocols describe a request as a `directory.Access`, and `directory.Caller` decides. A native request that `describeAccess`
does not list needs the admin right, and so does an S3 operation without an action.

## Chunks

A chunk request names a key and a blob, and no source knows whether they belong together. A check would need a quorum read for each
MiB, and would fail for a noncurrent version or after an overwrite. Blob IDs have 128 random bits, and only the uploader and the
readers of an object learn them. So the ID is treated as the proof, and the key only has to be within the grant.
An ID outlasted a revocation, so temporary credentials now get it [encrypted for its key](prefix-view.md).

## Object ACLs

The gateway learns an object's ACL from the read itself, and decides afterwards, so a public object costs one read. A native client
needs the bucket's config before it can read, which an object's ACL does not reveal. So those ACLs apply to S3 only.
