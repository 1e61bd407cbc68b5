package promises

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
)

type s3Store struct {
	*s3.Client
	name string
}

// classifyS3Error follows the table of failures in docs/reference/s3.md.
func classifyS3Error(err error) outcome {
	if err == nil {
		return outcomeOK
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		return outcomeRefused
	}
	if failure, isAnswered := errors.AsType[smithy.APIError](err); isAnswered {
		switch failure.ErrorCode() {
		case "NoSuchKey":
			return outcomeNotFound
		case "NoSuchBucket":
			return outcomeNoBucket
		case "PreconditionFailed", "BucketNotEmpty":
			return outcomePrecondition
		case "NoSuchUpload", "InvalidPart":
			return outcomeNoUpload
		case "InternalError":
			return outcomeUnknown
		case "AccessDenied", "InvalidAccessKeyId":
			return outcomeDenied
		case "SlowDown", "ServiceUnavailable":
			return outcomeRefused
		}
		return newUnexpectedOutcome(err)
	}
	return outcomeUnknown
}

func unquoteETag(eTag *string) string { return strings.Trim(aws.ToString(eTag), `"`) }

func (s s3Store) getName() string { return s.name }

func (s s3Store) getObject(ctx context.Context, name objectName, offset int) (string, []byte, outcome) {
	output, err := s.GetObject(ctx, &s3.GetObjectInput{Bucket: &name.bucket, Key: &name.key, Range: new(fmt.Sprintf("bytes=%d-", offset))})
	if err != nil {
		return "", nil, classifyS3Error(err)
	}
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	return unquoteETag(output.ETag), body, classifyS3Error(err)
}

func (s s3Store) putObject(ctx context.Context, name objectName, written *value, body []byte, expectedETag string) outcome {
	var ifMatch, ifNoneMatch *string
	if expectedETag == absentETag {
		ifNoneMatch = new("*")
	} else if expectedETag != "" {
		ifMatch = &expectedETag
	}
	var err error
	switch {
	case written.isMultipart:
		upload, result := s.uploadParts(ctx, name, written, body)
		if result != outcomeOK {
			return result
		}
		upload.IfMatch, upload.IfNoneMatch = ifMatch, ifNoneMatch
		_, err = s.CompleteMultipartUpload(ctx, upload)
	case written.copySource != nil:
		_, err = s.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &name.bucket, Key: &name.key, CopySource: formatCopySource(written),
			IfMatch: ifMatch, IfNoneMatch: ifNoneMatch})
	default:
		_, err = s.PutObject(ctx, &s3.PutObjectInput{Bucket: &name.bucket, Key: &name.key, Body: bytes.NewReader(body), IfMatch: ifMatch, IfNoneMatch: ifNoneMatch})
	}
	return classifyS3Error(err)
}

func formatCopySource(written *value) *string {
	return new(written.copySource.bucket + "/" + written.copySource.key)
}

// uploadParts creates a multipart upload with all its parts, and returns the request that completes it.
func (s s3Store) uploadParts(ctx context.Context, name objectName, written *value, body []byte) (*s3.CompleteMultipartUploadInput, outcome) {
	upload, err := s.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &name.bucket, Key: &name.key})
	var parts []types.CompletedPart
	for _, content := range splitParts(body) {
		if err != nil {
			break
		}
		part := types.CompletedPart{PartNumber: new(int32(len(parts) + 1)), ETag: new(fmt.Sprintf(`"%x"`, md5.Sum(content)))}
		if parts = append(parts, part); written.copySource != nil {
			_, err = s.UploadPartCopy(ctx, &s3.UploadPartCopyInput{Bucket: &name.bucket, Key: &name.key, UploadId: upload.UploadId,
				PartNumber: part.PartNumber, CopySource: formatCopySource(written)})
		} else {
			_, err = s.UploadPart(ctx, &s3.UploadPartInput{Bucket: &name.bucket, Key: &name.key, UploadId: upload.UploadId,
				PartNumber: part.PartNumber, Body: bytes.NewReader(content)})
		}
	}
	if result := classifyS3Error(err); result == outcomeUnknown {
		return nil, outcomeRefused // Nobody completes the upload.
	} else if result != outcomeOK {
		return nil, result
	}
	return &s3.CompleteMultipartUploadInput{Bucket: &name.bucket, Key: &name.key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}}, outcomeOK
}

func (s s3Store) deleteObject(ctx context.Context, name objectName) outcome {
	_, err := s.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &name.bucket, Key: &name.key})
	return classifyS3Error(err)
}

func (s s3Store) listObjects(ctx context.Context, bucket, prefix, delimiter string) (map[string]string, outcome) {
	eTags, items := map[string]string{}, []string(nil)
	input := &s3.ListObjectsV2Input{Bucket: &bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: aws.Int32(3)}
	for pages := s3.NewListObjectsV2Paginator(s, input); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, classifyS3Error(err)
		}
		var keys, prefixes []string
		for _, item := range page.Contents {
			keys, eTags[*item.Key] = append(keys, *item.Key), unquoteETag(item.ETag)
		}
		for _, item := range page.CommonPrefixes {
			prefixes, eTags[*item.Prefix] = append(prefixes, *item.Prefix), ""
		}
		items = append(items, slices.Sorted(slices.Values(slices.Concat(keys, prefixes)))...)
		if !slices.IsSorted(keys) || !slices.IsSorted(prefixes) || !slices.IsSorted(items) || len(items) != len(eTags) {
			return nil, outcomeUnordered
		}
	}
	return eTags, outcomeOK
}

func (s s3Store) createBucket(ctx context.Context, bucket string) outcome {
	_, err := s.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &bucket})
	return classifyS3Error(err)
}

func (s s3Store) deleteBucket(ctx context.Context, bucket string) outcome {
	_, err := s.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &bucket})
	return classifyS3Error(err)
}
