# A rule for puts missed copies and imports of multipart objects

Found by an independent model-run test of fbce5825: `connectors/webhook-misses-copy-of-multipart-object`. Their events were named `CompleteMultipartUpload`, as were those of restores.

**Cause.** The name was derived from the part count, which these writes keep for the ETag.

**Fix.** Only an entry with an upload ID that is no restored copy counts as a Complete. CopyObject now drops the upload ID of its source.

**Cost.** One byte in each change. An earlier release drops the field, and then names the event as before.

**Tests.** `TestEventNameFollowsTheCreatingWrite`, `TestWebhookEvents`.
