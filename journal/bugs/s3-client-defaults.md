# Default requests of some S3 clients failed

Found by model-run tests with other S3 clients.

| Symptom | Cause | Fix | Test in `test/s3` |
|---|---|---|---|
| The JavaScript SDK's presigned PUT and UploadPart got `BadDigest`. | It signs the CRC32 of an empty body into the URL. | That value is ignored in a version 4 URL that also has `x-amz-sdk-checksum-algorithm=CRC32`. Such a URL cannot demand an empty body. | `TestURLWithDefaultChecksumOfJavaScriptSDK` |
| A script could not read an authentication error or `SlowDown`. | CORS headers needed the bucket's lookup, which follows both. | They use the node's own copy of the config. | `TestAuthenticationErrorHasCORSHeaders` |
| CreateBucket failed for a client set to `eu-west-1`. | Only `us-east-1` was a valid constraint. | The signature's region is valid too. | `TestCreateBucketAcceptsRegionOfClient` |
| `GET key?session=abc` got 501. | A bucket's subresources applied to objects. | With a value, a read of an object ignores them. | `TestObjectURLMayHaveParameterNamedLikeBucketSubresource` |
| A form stored a literal `${filename}`. | Only the key was expanded. | Every field is, before the policy is checked. | `TestFormExpandsFileNameInEveryField` |

minio-js 8.0.7 leaves a `+` in `X-Amz-Copy-Source` unescaped, and so copies the key with a space. That decoding stays, and the changelog names the SDK.
