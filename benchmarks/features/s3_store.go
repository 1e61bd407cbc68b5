package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
)

const (
	partSize              = 8 << 20 // The default of the AWS CLI.
	deleteBatchSize       = 1000
	maxCreatedBucketCount = 100
)

// s3Store uses the AWS SDK with its defaults for plain HTTP, so each upload carries a SHA-256 and a CRC32.
type s3Store struct{ *s3.Client }

func newS3Store(cluster *clusterfile.File) s3Store {
	return s3Store{s3.New(s3.Options{Region: "us-east-1", BaseEndpoint: &cluster.Nodes[0].S3Endpoint, UsePathStyle: true, Retryer: aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		Credentials:                credentials.NewStaticCredentialsProvider(cluster.AccessKey, cluster.SecretKey, "")})}
}

func (s s3Store) putObject(ctx context.Context, key string, body []byte, mustBeAbsent bool) error {
	input := &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: bytes.NewReader(body)}
	if mustBeAbsent {
		input.IfNoneMatch = new("*")
	}
	_, err := s.PutObject(ctx, input)
	return err
}

func (s s3Store) getObject(ctx context.Context, key string, offset, length int, output io.Writer) error {
	input := &s3.GetObjectInput{Bucket: new(bucket), Key: &key}
	if length > 0 {
		input.Range = new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	}
	response, err := s.GetObject(ctx, input)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(output, response.Body)
	return err
}

func (s s3Store) listKeys(ctx context.Context, prefix string) (keys []string, err error) {
	for pages := s3.NewListObjectsV2Paginator(s, &s3.ListObjectsV2Input{Bucket: new(bucket), Prefix: &prefix}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, item := range page.Contents {
			keys = append(keys, *item.Key)
		}
	}
	return keys, nil
}

func (s s3Store) deleteObject(ctx context.Context, key string) error {
	_, err := s.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key})
	return err
}

// listSteps returns the steps for the operations that only S3 has.
func (s s3Store) listSteps(data dataSet) []step {
	const copyPrefix = "copies/"
	createCopyStep := func(name, destination string) step {
		return data.createStep(name, data.size, func(ctx context.Context, index int) error {
			_, err := s.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &destination, Key: new(formatKey(copyPrefix, index)),
				CopySource: new(bucket + "/" + formatKey(keyPrefix, index))})
			return err
		})
	}
	batchSize := min(data.objectCount, deleteBatchSize)
	return []step{
		createCopyStep("copy", bucket), createCopyStep("copy between buckets", otherBucket),
		data.createStep("multipart upload", data.size, func(ctx context.Context, index int) error {
			return s.uploadParts(ctx, formatKey("multipart/", index), data.getBody(index))
		}),
		data.createStep("multipart get", data.size, func(ctx context.Context, index int) error {
			return verifyObject(ctx, s, formatKey("multipart/", index), 0, 0, data.getBody(index))
		}),
		{name: "batch delete", callCount: data.objectCount / batchSize, itemsPerCall: batchSize, run: func(ctx context.Context, batch int) error {
			return s.deleteBatch(ctx, copyPrefix, batch*batchSize, batchSize)
		}},
		{name: "create bucket", callCount: min(data.objectCount, maxCreatedBucketCount), itemsPerCall: 1, run: func(ctx context.Context, index int) error {
			_, err := s.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(formatKey("created-", index))})
			return err
		}},
	}
}

func (s s3Store) uploadParts(ctx context.Context, key string, body []byte) error {
	upload, err := s.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key})
	if err != nil {
		return err
	}
	var parts []types.CompletedPart
	for part := range slices.Chunk(body, partSize) {
		number := int32(len(parts) + 1)
		stored, err := s.UploadPart(ctx, &s3.UploadPartInput{Bucket: new(bucket), Key: &key, UploadId: upload.UploadId, PartNumber: &number, Body: bytes.NewReader(part)})
		if err != nil {
			return err
		}
		parts = append(parts, types.CompletedPart{PartNumber: &number, ETag: stored.ETag})
	}
	_, err = s.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: new(bucket), Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}})
	return err
}

func (s s3Store) deleteBatch(ctx context.Context, prefix string, firstIndex, count int) error {
	objects := make([]types.ObjectIdentifier, count)
	for index := range objects {
		objects[index].Key = new(formatKey(prefix, firstIndex+index))
	}
	result, err := s.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: &types.Delete{Objects: objects}})
	if err == nil && len(result.Deleted) != count {
		return fmt.Errorf("%d objects were deleted, expected %d", len(result.Deleted), count)
	}
	return err
}
