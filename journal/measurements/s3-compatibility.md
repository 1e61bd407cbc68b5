# S3 compatibility

These runs are of commit `ffbbc8b0` or earlier ones.

## Tests

`go test ./test/s3` runs each client below against six processes, while the bucket moves continuously and one source is killed.
A test is skipped if its program is not installed, except that of the AWS CLI when `CI` is set. The Go SDK, the AWS CLI and rclone
also run against buckets that are being split, by range and by hash.

| Client | Version tested | Needs on `PATH` |
|---|---|---|
| aws-sdk-go-v2 (retries off), minio-go | s3 1.116.1, 7.4.1 | |
| AWS CLI | 2.36.47 | `aws` |
| boto3 | 1.43.107 | `python3` with boto3 |
| rclone (`sync`, `check`) | 1.73.3 | `rclone` |
| Chromium, seeking in an MP4 from a presigned URL | Debian 12's | `chromium`, `ffmpeg` |

`go test ./test/s3 -run LargeObject -large-size 5000000000` uploads 5 GB across a move and a source crash, and reads it back.
The gateway's node then peaks at 256 MiB of resident memory, with a 64 MiB cache.

## ceph/s3-tests

Of 885 tests in `test_s3.py` and `test_headers.py` at commit `5b39871`, **435 pass**.

| Result | Tests |
|---|---|
| Passed | 435 |
| Skipped by the suite | 95 |
| Failed on `501 NotImplemented`, in the test or its setup | 321 |
| Expect 204 for a conditional delete of an absent key or a delete marker | 7 |
| Send a malformed header, which boto3 replaces | 10 |
| Need several accounts, object ACLs, Ceph's extensions or its treatment of non-ASCII text | 17 |

To repeat the run, give `s3 main` and `s3 tenant` admin keys for all buckets, and the other users a key without rights on the
test buckets. Set the main user's `user_id` and `display_name` to `reelstore`, leave `api_name` empty, and export
`BOTO_DISABLE_CRT=true`. `test_list_buckets_paginated` is not counted: it needs a cluster without buckets. The lifecycle tests need
[days of 10 s](../../docs/reference/lifecycle.md).
