# A presigned URL did more than was signed

Found by three independent model-run tests of the S3 API.

| The holder of a URL could | Cause | Fix |
|---|---|---|
| remove a signed checksum, or write a key of another bucket | Version 2 joins decoded names and values with `\n`, `:`, `&` and `=`, without escaping. | Names must be tokens, only the six `response-*` names are signed, and a value that contains a separator is refused. |
| upload any body to a CopyObject URL | The route matched two spellings of `x-amz-copy-source`, the signature all. | One parse yields the headers for both. |
| exceed a signed `Content-Length` | An unsigned `Transfer-Encoding: chunked` overrode it. | A request with both is refused, and so is an unsigned `STREAMING-*` mode. That first broke boto3 1.38, which sends both for a stream over HTTPS: an aws-chunked body with both must now decode to `Content-Length` bytes (`TestContentLengthOfChunkedStreamIsItsDecodedSize`). |
| download through a GetObjectAttributes URL | Version 2 does not sign `?attributes`. | GetObject refuses the signed `x-amz-object-attributes`. |
| delete or create a bucket through a URL for its encryption or public access block | The same, for those subresources. | URLs for DeleteBucket and CreateBucket need version 4. |

**Cost.** Version 2 URLs for DeleteBucket and CreateBucket no longer work.

**Tests.** `TestV2URLDoesOnlyWhatWasSigned`, `TestURLHolderCannotChangeFraming` and `TestAmbiguousFramingIsRefused` in `test/s3`.

## What cannot be fixed

botocore does not sign `?legal-hold` or `?retention` under version 2. For one key and expiry, its URLs for PutObject,
PutObjectLegalHold and PutObjectRetention had the same signature, and differed only in that parameter. Once the holder removes it, the
request equals an ordinary PutObject byte for byte, so a server can refuse it only by refusing boto3's default upload URLs. The same
holds for the two reads and GetObject. None of the four operations is supported, so such a URL has no use unmodified.
`TestV2URLForUnsupportedOperationCannotUpload` shows the case as an expected failure.

Measured with boto3 1.43.11 for `/clips/k`, access key `a`, secret `b` and expiry 1800003600:

| Operations | Signature |
|---|---|
| PutObject, PutObjectLegalHold, PutObjectRetention, UpdateObjectEncryption | `B/qmLNyboDHIwzDFZGY+ORawNgc=` |
| GetObject, GetObjectLegalHold, GetObjectRetention | `hLSsMmiGDA9qTkN5sOfoYdEg0zQ=` |

A retention with `BypassGovernanceRetention` differs, because it signs that header. Only deletes accept it now.
