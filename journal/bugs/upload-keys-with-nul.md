# ListMultipartUploads skipped keys that contain NUL

Found by an independent model-run test of the S3 gateway.

**Symptom.** With `key-marker=a`, an upload of `a%00b` was missing. Such keys could also come in the wrong order.

**Cause.** A record's hidden key is the object's key, NUL and the upload ID, so a NUL in the key sorted among the IDs.

**Fix.** New uploads follow each NUL of the key with 0xFF. Their IDs end in `03`, so earlier uploads keep their hidden keys, and their order, until they end.
A key with about 990 NULs or more exceeds the limit of hidden keys, and cannot be uploaded in parts.

**Tests.** `TestListUploadsOrdersKeysWithNUL`, `TestUploadOfDiskFormat2KeepsItsHiddenKeys`.
