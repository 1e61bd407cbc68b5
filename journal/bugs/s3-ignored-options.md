# S3 operations ignored conditions, parameters and framing

Found by three independent model-run tests of the S3 API.

**Symptom.** These requests succeeded, and replaced or deleted the object:

- an empty `If-Match` or `versionId`, or a date that ends in `+0000`;
- a condition on a POST form or on DeleteObjects;
- `partNumber` or a source range on CopyObject, and `partNumber` on DELETE;
- an unsupported `x-amz-*` parameter in the query of a request with a header signature;
- `Transfer-Encoding: identity`, which stored an empty object, and aws-chunked framing that `x-amz-content-sha256` did not announce.

GetObjectAttributes ignored its conditions, and `?annotation` returned the object.

**Cause.** Each handler looked up the options that it knew, and took an empty or unparsable value for an absent one. Nothing looked at the rest.

**Fix.** The table of operations lists the options that each applies, and `request_options.go` refuses all others before the handler
runs. A write refuses an empty or malformed value. The parser merges `x-amz-*` parameters into the headers under every signature.
`x-amz-decoded-content-length` is checked for every encoding.

The search for more cases found a condition on CreateMultipartUpload, which is where minio-go 7.4.1 sends that of a large PutObject.
Such an upload overwrote unconditionally, and now gets 501. It also found `If-None-Match: "*"`, conditions in the query,
two subresources in one request, a body or a checksum on a copy, and `DELETE /bucket?versionId=null`.

`Content-Encoding: aws-chunked` alone, without a decoded length, still stores the body as it is. ceph/s3-tests requires that.

**Cost.** Requests that relied on an ignored option now fail.

**Tests.** `TestOptionsAreAppliedOrRefused`, `TestAmbiguousFramingIsRefused` and `TestFormRefusesConditions` in `test/s3`.

An empty version ID counts as absent in a read and in DeleteObjects. Refusing it there broke minio-js, which sends one by itself; an independent
model-run test of this fix found that (`TestEmptyVersionIDOfReadOrBatchDeleteIsAbsent`).
