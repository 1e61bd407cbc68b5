package s3test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// partitionedBucket is a bucket that a test splits. Its client does not retry, so it cannot hide a failed request.
type partitionedBucket struct {
	t        *testing.T
	name     string
	isHashed bool
	client   *s3.Client
}

func runOnBothPartitionings(t *testing.T, test func(*testing.T, *partitionedBucket)) {
	for _, partitioning := range []adminapi.Partitioning{adminapi.PartitionByRange, adminapi.PartitionByHash} {
		t.Run(string(partitioning), func(t *testing.T) {
			b := &partitionedBucket{t: t, name: fmt.Sprintf("bucket-%d", bucketCount.Add(1)), isHashed: partitioning == adminapi.PartitionByHash,
				client: newSDKClient(func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })}
			_, err := adminClient.CreateBucket(t.Context(), adminapi.CreateBucketRequest{Name: b.name, PartitionBy: partitioning})
			require.NoError(t, err)
			test(t, b)
		})
	}
}

// splitAt makes each of keys the lowest key of a partition.
func (b *partitionedBucket) splitAt(keys ...string) {
	for _, key := range keys {
		_, err := adminClient.SplitBucket(context.Background(),
			adminapi.SplitRequest{Name: b.name, Key: routing.Interval{IsHashed: b.isHashed}.ComputeRoutingKey(key)}, nil)
		assert.NoError(b.t, err)
	}
}

// runDuringSplits repeats check from before the first split until after the last.
func (b *partitionedBucket) runDuringSplits(keys []string, check func()) {
	done := make(chan struct{})
	defer func() { <-done }()
	go func() {
		defer close(done)
		b.splitAt(keys...)
	}()
	for isDone := false; !isDone; check() {
		select {
		case <-done:
			isDone = true
		default:
		}
	}
}

var (
	listedKeys = []string{"a", "b/1", "b/2", "b/3/x", "b/3/y", "b0", "m", "m!", "p/", "p/a", "p/m", "p/m/1", "p/z", "z/é"}
	// The split points are on keys, inside common prefixes and equal to them, and leave some partitions empty.
	listedSplitPoints = []string{"m", "b/2", "p/m", "b/3/y", "d", "e", "p/", "0", "zz"}
)

// computeListing returns the keys and common prefixes that S3 lists of listedKeys.
func computeListing(prefix, delimiter, startAfter string) (items []string) {
	for _, key := range listedKeys {
		rest, hasPrefix := strings.CutPrefix(key, prefix)
		if index := strings.Index(rest, delimiter); delimiter != "" && index >= 0 {
			key = prefix + rest[:index+len(delimiter)]
		}
		if hasPrefix && key > startAfter {
			items = append(items, key)
		}
	}
	return slices.Compact(items)
}

// listingPage holds URL-encoded keys and common prefixes.
type listingPage struct {
	items       []*string
	prefixes    []types.CommonPrefix
	isTruncated *bool
}

// createPager returns a function that fetches the next page of a listing with api, which is v1, v2 or uploads.
func (b *partitionedBucket) createPager(api, prefix, delimiter, startAfter string, limit int32) func() listingPage {
	var token *string
	return func() (page listingPage) {
		var objects []types.Object
		switch api {
		case "v1":
			output, err := b.client.ListObjects(b.t.Context(), &s3.ListObjectsInput{Bucket: &b.name, Prefix: &prefix, Delimiter: &delimiter,
				Marker: &startAfter, MaxKeys: &limit, EncodingType: types.EncodingTypeUrl})
			require.NoError(b.t, err)
			objects, page.prefixes, page.isTruncated = output.Contents, output.CommonPrefixes, output.IsTruncated
			if output.NextMarker != nil {
				startAfter = decodeKey(b.t, output.NextMarker)
			} else if len(objects) > 0 {
				startAfter = decodeKey(b.t, objects[len(objects)-1].Key)
			}
		case "v2":
			output, err := b.client.ListObjectsV2(b.t.Context(), &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix, Delimiter: &delimiter,
				StartAfter: &startAfter, ContinuationToken: token, MaxKeys: &limit, EncodingType: types.EncodingTypeUrl})
			require.NoError(b.t, err)
			objects, page.prefixes, page.isTruncated, token = output.Contents, output.CommonPrefixes, output.IsTruncated, output.NextContinuationToken
		default:
			output, err := b.client.ListMultipartUploads(b.t.Context(), &s3.ListMultipartUploadsInput{Bucket: &b.name, Prefix: &prefix, Delimiter: &delimiter,
				KeyMarker: &startAfter, UploadIdMarker: token, MaxUploads: &limit, EncodingType: types.EncodingTypeUrl})
			require.NoError(b.t, err)
			page.prefixes, page.isTruncated, startAfter, token = output.CommonPrefixes, output.IsTruncated, decodeKey(b.t, output.NextKeyMarker), output.NextUploadIdMarker
			for _, upload := range output.Uploads {
				page.items = append(page.items, upload.Key)
			}
		}
		for _, listed := range objects {
			page.items = append(page.items, listed.Key)
		}
		return page
	}
}

// checkListing requires that every page but the last is full and truncated.
func (b *partitionedBucket) checkListing(api, prefix, delimiter, startAfter string, limit int) {
	fetchPage, remaining := b.createPager(api, prefix, delimiter, startAfter, int32(limit)), computeListing(prefix, delimiter, startAfter)
	description := fmt.Sprintf("%s, prefix %q, delimiter %q, after %q, limit %d", api, prefix, delimiter, startAfter, limit)
	for isTruncated := true; isTruncated; {
		page, actual := fetchPage(), []string{}
		for _, common := range page.prefixes {
			page.items = append(page.items, common.Prefix)
		}
		for _, item := range page.items {
			actual = append(actual, decodeKey(b.t, item))
		}
		slices.Sort(actual)
		count := min(limit, len(remaining))
		require.Equal(b.t, append([]string{}, remaining[:count]...), actual, description)
		remaining, isTruncated = remaining[count:], *page.isTruncated
		require.Equal(b.t, len(remaining) > 0, isTruncated, description)
	}
}

func TestListingsSpanPartitions(t *testing.T) {
	runOnBothPartitionings(t, func(t *testing.T, b *partitionedBucket) {
		for _, key := range listedKeys {
			putObject(t, b.client, b.name, key, nil)
			uploadParts(t, b.client, s3.CreateMultipartUploadInput{Bucket: &b.name, Key: &key}, []byte(key))
		}
		b.runDuringSplits(listedSplitPoints, func() {
			for _, api := range []string{"v1", "v2", "uploads"} {
				b.checkListing(api, "", "", "", 5)
				b.checkListing(api, "", "/", "", 2)
			}
		})
		for _, api := range []string{"v1", "v2", "uploads"} {
			for _, prefix := range []string{"", "b/", "p", "p/m", "d"} {
				for _, delimiter := range []string{"", "/"} {
					for _, startAfter := range []string{"", "b/", "b/2", "p/m"} {
						for _, limit := range []int{1, 3, 1000} {
							b.checkListing(api, prefix, delimiter, startAfter, limit)
						}
					}
				}
			}
		}
	})
}

func TestOpenUploadsFollowSplits(t *testing.T) {
	runOnBothPartitionings(t, func(t *testing.T, b *partitionedBucket) {
		keys, data := []string{"m", "a", "z"}, createData(minPartSize+1)
		var completions []*s3.CompleteMultipartUploadInput
		for _, key := range keys {
			completions = append(completions, uploadParts(t, b.client, s3.CreateMultipartUploadInput{Bucket: &b.name, Key: &key}, data))
		}
		b.splitAt(keys...)
		for _, completion := range completions {
			listed, err := b.client.ListParts(t.Context(), &s3.ListPartsInput{Bucket: &b.name, Key: completion.Key, UploadId: completion.UploadId})
			require.NoError(t, err)
			require.Len(t, listed.Parts, 2)
			completion.IfNoneMatch = new("*")
			_, err = b.client.CompleteMultipartUpload(t.Context(), completion)
			require.NoError(t, err)
			requireObject(t, b.client, s3.GetObjectInput{Bucket: &b.name, Key: completion.Key}, data)
		}
	})
}

func TestCopyAcrossPartitionsKeepsETagPartsAndChecksum(t *testing.T) {
	runOnBothPartitionings(t, func(t *testing.T, b *partitionedBucket) {
		source, target, data := "source", "target", createData(minPartSize+1)
		b.splitAt(source, target)
		completed, err := b.client.CompleteMultipartUpload(t.Context(),
			uploadParts(t, b.client, s3.CreateMultipartUploadInput{Bucket: &b.name, Key: &source, ChecksumAlgorithm: "SHA256"}, data))
		require.NoError(t, err)
		input := &s3.CopyObjectInput{Bucket: &b.name, Key: &target, CopySource: new(b.name + "/" + source), IfNoneMatch: new("*")}
		_, err = b.client.CopyObject(t.Context(), input)
		require.NoError(t, err)
		_, err = b.client.CopyObject(t.Context(), input)
		require.Equal(t, "PreconditionFailed", getErrorCode(err))
		copied := requireObject(t, b.client, s3.GetObjectInput{Bucket: &b.name, Key: &target}, data)
		require.Equal(t, *completed.ETag, *copied.ETag)
		require.Equal(t, *completed.ChecksumSHA256, *copied.ChecksumSHA256)
		requireObject(t, b.client, s3.GetObjectInput{Bucket: &b.name, Key: &target, PartNumber: new(int32(2))}, data[minPartSize:])

		_, err = newMinioClient(t).ComposeObject(t.Context(), minio.CopyDestOptions{Bucket: b.name, Object: target},
			minio.CopySrcOptions{Bucket: b.name, Object: source}, minio.CopySrcOptions{Bucket: b.name, Object: source, MatchRange: true, Start: 1, End: 9})
		require.NoError(t, err)
		requireObject(t, b.client, s3.GetObjectInput{Bucket: &b.name, Key: &target}, slices.Concat(data, data[1:10]))
	})
}

func TestResponseNamesConfigVersionOfItsPartition(t *testing.T) {
	b := &partitionedBucket{t: t, name: createBucket(t)}
	b.splitAt("m", "c", "b")
	shown, err := adminClient.ShowBucket(t.Context(), adminapi.ShowBucketRequest{Name: b.name})
	require.NoError(t, err)
	expected := shown.Partitions[len(shown.Partitions)-1].Version
	require.Less(t, expected, shown.Version)
	response, _ := sendRequest(t, http.MethodPut, presignPut(t, b.name, "z"), "data")
	require.Equal(t, fmt.Sprint(expected), response.Header.Get("X-Reelstore-Config-Version"))
}

func TestAWSSDKDuringSplits(t *testing.T) {
	for name, test := range map[string]struct {
		check       func(*testing.T, *s3.Client, string)
		splitPoints []string
	}{
		"objects":    {checkObjects, []string{"a", "b", "c", "object"}},
		"keys":       {checkKeys, []string{"k/", "k/./y", "k/dir/", "k/dir/a"}},
		"multipart":  {checkMultipart, []string{"a", "b", "c", "multipart"}},
		"copies":     {checkCopies, []string{"a", "b", "copy", "copy source+"}},
		"conditions": {checkConditionalWrites, []string{"a", "b", "c", "lock"}},
		"forms":      {checkFormUpload, []string{"a", "b", "c", "form"}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothPartitionings(t, func(t *testing.T, b *partitionedBucket) {
				b.runDuringSplits(test.splitPoints, func() { test.check(t, b.client, b.name) })
			})
		})
	}
}

func checkConditionalWrites(t *testing.T, client *s3.Client, bucket string) {
	key := "lock"
	created, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader("first"), IfNoneMatch: new("*")})
	require.NoError(t, err)
	replaced, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader("second"), IfMatch: created.ETag})
	require.NoError(t, err)
	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key, IfMatch: created.ETag})
	require.Equal(t, "PreconditionFailed", getErrorCode(err))
	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key, IfMatch: replaced.ETag})
	require.NoError(t, err)
}

func checkFormUpload(t *testing.T, client *s3.Client, bucket string) {
	key, size := "form", 2<<20+int(time.Now().UnixNano()%256)
	form, err := s3.NewPresignClient(client).PresignPostObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key})
	require.NoError(t, err)
	response, text := postForm(t, form.URL, form.Values, size)
	require.Equal(t, http.StatusNoContent, response.StatusCode, text)
	requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &key}, createData(size))
}

func TestProgramsRenameFilesDuringSplits(t *testing.T) {
	for name, formatArguments := range map[string]func(command, from, to string) []string{
		"aws": func(command, from, to string) []string {
			return []string{"--endpoint-url", gateway.S3Endpoint, "s3", map[string]string{"copy": "cp", "move": "mv"}[command], "--recursive", from, to}
		},
		"rclone": func(command, from, to string) []string {
			return []string{command, "--retries", "1", strings.Replace(from, "s3://", ":s3:", 1), strings.Replace(to, "s3://", ":s3:", 1)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			program := findProgram(t, name)
			runOnBothPartitionings(t, func(t *testing.T, b *partitionedBucket) {
				directory, files := createFiles(t)
				runProgram(t, program, formatArguments("copy", directory, "s3://"+b.name+"/original")...)
				var splits sync.WaitGroup
				defer splits.Wait()
				splits.Go(func() {
					b.splitAt("renamed/clip.mp4", "original/clip.mp4", "original/thumbnails/2", "renamed/thumbnails/15.jpg")
				})
				runProgram(t, program, formatArguments("move", "s3://"+b.name+"/original", "s3://"+b.name+"/renamed")...)
				require.Len(t, listKeys(t, b.client, s3.ListObjectsV2Input{Bucket: &b.name}), len(files))
				for path, expected := range files {
					requireObject(t, b.client, s3.GetObjectInput{Bucket: &b.name, Key: new("renamed/" + path)}, expected)
				}
			})
		})
	}
}

func TestSettingsAndDeletionCoverAllPartitions(t *testing.T) {
	const origin = "https://app.example.com"
	runOnBothPartitionings(t, func(t *testing.T, b *partitionedBucket) {
		keys := []string{"a", "m", "z"}
		for _, key := range keys {
			putObject(t, b.client, b.name, key, []byte(key))
		}
		requireResponses := func(expectedStatus int, expectedOrigin string) {
			for _, node := range cluster.GetFile().Nodes {
				for _, path := range []string{"/a", "/m", "/z", "?prefix=z"} {
					response, body := sendRequest(t, http.MethodGet, node.S3Endpoint+"/"+b.name+path, "", "Origin", origin)
					require.Equal(t, expectedStatus, response.StatusCode, "%s on %s: %s", path, node.ID, body)
					require.Equal(t, expectedOrigin, response.Header.Get("Access-Control-Allow-Origin"), "%s on %s", path, node.ID)
				}
			}
		}
		requireSuccess := func(_ any, err error) { require.NoError(t, err) }
		b.runDuringSplits(keys, func() {
			requireSuccess(b.client.PutBucketAcl(t.Context(), &s3.PutBucketAclInput{Bucket: &b.name, ACL: types.BucketCannedACLPublicRead}))
			requireSuccess(b.client.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: &b.name, CORSConfiguration: &types.CORSConfiguration{
				CORSRules: []types.CORSRule{{AllowedOrigins: []string{origin}, AllowedMethods: []string{"GET"}}}}}))
			requireResponses(http.StatusOK, origin)
			requireSuccess(b.client.DeleteBucketCors(t.Context(), &s3.DeleteBucketCorsInput{Bucket: &b.name}))
			requireResponses(http.StatusOK, "")
			requireSuccess(b.client.PutBucketAcl(t.Context(), &s3.PutBucketAclInput{Bucket: &b.name, ACL: types.BucketCannedACLPrivate}))
			requireResponses(http.StatusForbidden, "")
		})
		for _, key := range keys {
			_, err := b.client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &b.name})
			require.Equal(t, "BucketNotEmpty", getErrorCode(err))
			requireSuccess(b.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &b.name, Key: &key}))
		}
		completion := uploadParts(t, b.client, s3.CreateMultipartUploadInput{Bucket: &b.name, Key: new("z")}, []byte("part"))
		requireSuccess(b.client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &b.name}))
		for _, node := range cluster.GetFile().Nodes {
			_, err := b.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &b.name, Key: new("z")}, func(options *s3.Options) { options.BaseEndpoint = &node.S3Endpoint })
			require.Equal(t, "NoSuchBucket", getErrorCode(err), node.ID)
		}
		requireSuccess(b.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &b.name}))
		_, err := b.client.CompleteMultipartUpload(t.Context(), completion)
		require.Equal(t, "NoSuchUpload", getErrorCode(err))
		for _, node := range cluster.GetFile().Nodes {
			client := newSDKClient(func(options *s3.Options) { options.BaseEndpoint, options.Retryer = &node.S3Endpoint, aws.NopRetryer{} })
			putObject(t, client, b.name, "z", []byte(node.ID))
			requireObject(t, b.client, s3.GetObjectInput{Bucket: &b.name, Key: new("z")}, []byte(node.ID))
		}
	})
}
