package upgrade

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
)

// snapshot is all that the S3 API and the command line show of a cluster's content.
type snapshot struct {
	Buckets map[string]*bucketState
	Keys    []keyState
}

type bucketState struct {
	Config    configState
	Grants    []string
	CORSRules []types.CORSRule
	Objects   map[string]objectState
	Uploads   map[string]uploadState
}

// configState is the part of the output of `bucket show` that a restart leaves unchanged.
type configState struct {
	BucketID  string    `json:"bucket_id"`
	CreatedAt time.Time `json:"created_at"`
	Sources   []struct {
		NodeID string `json:"node_id"`
		State  string `json:"state"`
	} `json:"sources"`
	Move *struct {
		From        string    `json:"from"`
		To          string    `json:"to"`
		State       string    `json:"state"`
		ScheduledAt time.Time `json:"scheduled_at"`
	} `json:"move"`
}

type objectState struct {
	ETag, SHA256, ContentType, CacheControl, Checksum string
	Size                                              int64
	ModifiedAt                                        time.Time
	Metadata                                          map[string]string
}

type uploadState struct {
	ID    string
	Parts []types.CompletedPart
}

type keyState struct {
	AccessKey   string            `json:"access_key"`
	Description string            `json:"description"`
	Rights      map[string]string `json:"rights"`
}

// s3Client fails the test on an error, except in the methods of the SDK.
type s3Client struct {
	*s3.Client
	t *testing.T
}

// openS3 returns a client of node with the access key of file, or an anonymous one if file is nil.
func openS3(t *testing.T, node clusterfile.Node, file *clusterfile.File) s3Client {
	options := s3.Options{Region: "us-east-1", BaseEndpoint: &node.S3Endpoint, UsePathStyle: true, DisableLogOutputChecksumValidationSkipped: true}
	if file != nil {
		options.Credentials = credentials.NewStaticCredentialsProvider(file.AccessKey, file.SecretKey, "")
	}
	return s3Client{s3.New(options), t}
}

// getErrorCode returns the S3 error code of a call, or "" if it succeeded.
func getErrorCode[Output any](_ Output, err error) string {
	if failure, isAnswered := errors.AsType[smithy.APIError](err); isAnswered {
		return failure.ErrorCode()
	} else if err != nil {
		return err.Error()
	}
	return ""
}

func hashBody(body []byte) string { return fmt.Sprintf("%x", sha256.Sum256(body)) }

func (w *workspace) takeSnapshot(c s3Client) *snapshot {
	taken := &snapshot{Buckets: map[string]*bucketState{}, Keys: decodeJSON[[]keyState](w.t, w.runCommand("key", "list"))}
	listed, err := c.ListBuckets(w.t.Context(), nil)
	require.NoError(w.t, err)
	for _, bucket := range listed.Buckets {
		if *bucket.Name == acceptedBucket || *bucket.Name == jointBucket { // They change at the first start.
			continue
		}
		state := &bucketState{Config: w.readConfig(*bucket.Name), Objects: c.readObjects(*bucket.Name), Uploads: c.readUploads(*bucket.Name)}
		acl, err := c.GetBucketAcl(w.t.Context(), &s3.GetBucketAclInput{Bucket: bucket.Name})
		require.NoError(w.t, err)
		for _, grant := range acl.Grants {
			state.Grants = append(state.Grants, fmt.Sprint(grant.Permission, " ", aws.ToString(grant.Grantee.URI)))
		}
		cors, err := c.GetBucketCors(w.t.Context(), &s3.GetBucketCorsInput{Bucket: bucket.Name})
		if getErrorCode(cors, err) != "NoSuchCORSConfiguration" {
			require.NoError(w.t, err)
			state.CORSRules = cors.CORSRules
		}
		taken.Buckets[*bucket.Name] = state
	}
	return taken
}

func (w *workspace) readConfig(bucket string) configState {
	return decodeJSON[configState](w.t, w.runCommand("bucket", "show", bucket))
}

func (c s3Client) readObjects(bucket string) map[string]objectState {
	objects := map[string]objectState{}
	for pages := s3.NewListObjectsV2Paginator(c, &s3.ListObjectsV2Input{Bucket: &bucket}); pages.HasMorePages(); {
		page, err := pages.NextPage(c.t.Context())
		require.NoError(c.t, err)
		for _, item := range page.Contents {
			if strings.HasPrefix(*item.Key, interruptedPrefix) {
				continue
			}
			objects[*item.Key] = c.readObject(bucket, *item.Key)
			require.Equal(c.t, objects[*item.Key].ETag, *item.ETag, "listing of %s/%s", bucket, *item.Key)
		}
	}
	return objects
}

func (c s3Client) readObject(bucket, key string) objectState {
	output, err := c.GetObject(c.t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key, ChecksumMode: types.ChecksumModeEnabled})
	require.NoError(c.t, err, "%s/%s", bucket, key)
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	require.NoError(c.t, err, "%s/%s", bucket, key)
	return objectState{ETag: *output.ETag, SHA256: hashBody(body), ContentType: aws.ToString(output.ContentType), Size: int64(len(body)),
		CacheControl: aws.ToString(output.CacheControl), Checksum: aws.ToString(output.ChecksumSHA256), ModifiedAt: output.LastModified.UTC(),
		Metadata: output.Metadata}
}

func (c s3Client) readUploads(bucket string) map[string]uploadState {
	uploads := map[string]uploadState{}
	listed, err := c.ListMultipartUploads(c.t.Context(), &s3.ListMultipartUploadsInput{Bucket: &bucket})
	require.NoError(c.t, err)
	for _, upload := range listed.Uploads {
		parts, err := c.ListParts(c.t.Context(), &s3.ListPartsInput{Bucket: &bucket, Key: upload.Key, UploadId: upload.UploadId})
		require.NoError(c.t, err)
		state := uploadState{ID: *upload.UploadId}
		for _, part := range parts.Parts {
			state.Parts = append(state.Parts, types.CompletedPart{PartNumber: part.PartNumber, ETag: part.ETag})
		}
		uploads[*upload.Key] = state
	}
	return uploads
}

// putObject sends a body that depends on label, after modifiers have changed the request, and returns the S3 error code.
func (c s3Client) putObject(bucket, key, label string, size int, modifiers ...func(*s3.PutObjectInput)) string {
	input := &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(generateBody(label+" "+key, size))}
	for _, modify := range modifiers {
		modify(input)
	}
	return getErrorCode(c.PutObject(c.t.Context(), input))
}

func addIfAbsent(input *s3.PutObjectInput) { input.IfNoneMatch = new("*") }

func generatePart(key string, number, size int) []byte {
	return generateBody(fmt.Sprint(key, " part ", number), size)
}

// appendPart uploads the next part of upload.
func (c s3Client) appendPart(bucket, key string, upload *uploadState, size int) {
	number := len(upload.Parts) + 1
	output, err := c.UploadPart(c.t.Context(), &s3.UploadPartInput{Bucket: &bucket, Key: &key, UploadId: &upload.ID, PartNumber: new(int32(number)),
		Body: bytes.NewReader(generatePart(key, number, size))})
	require.NoError(c.t, err)
	upload.Parts = append(upload.Parts, types.CompletedPart{PartNumber: new(int32(number)), ETag: output.ETag})
}

// completeUpload adds a last part to an upload with one part, completes it, and checks the object.
func (c s3Client) completeUpload(bucket, key string, upload uploadState) {
	c.appendPart(bucket, key, &upload, lastPartSize)
	_, err := c.CompleteMultipartUpload(c.t.Context(), &s3.CompleteMultipartUploadInput{Bucket: &bucket, Key: &key, UploadId: &upload.ID,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: upload.Parts}})
	require.NoError(c.t, err)
	require.Equal(c.t, hashBody(append(generatePart(key, 1, firstPartSize), generatePart(key, 2, lastPartSize)...)), c.readObject(bucket, key).SHA256)
}
