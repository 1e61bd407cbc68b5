package s3test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func TestObjectACLFollowsAcknowledgedBucketACL(t *testing.T) {
	bucket, _ := createOriginal(t)
	client, key := newSDKClient(), "key"
	// Each check has its own change, because a request that reaches the sources updates its node.
	for name, check := range map[string]func(endpoint string, isPublic bool) bool{
		"PutObject": func(endpoint string, isPublic bool) bool {
			_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, ACL: "private", Body: strings.NewReader("")},
				func(options *s3.Options) { options.BaseEndpoint = &endpoint })
			return isPublic && getErrorCode(err) == "NotImplemented" || !isPublic && err == nil
		},
		"GetObjectAcl": func(endpoint string, isPublic bool) bool {
			output, err := client.GetObjectAcl(t.Context(), &s3.GetObjectAclInput{Bucket: &bucket, Key: &key},
				func(options *s3.Options) { options.BaseEndpoint = &endpoint })
			return err == nil && isPublic == slices.ContainsFunc(output.Grants, func(grant types.Grant) bool { return grant.Permission == "READ" })
		},
		"empty listing": func(endpoint string, isPublic bool) bool {
			response, _ := sendRequest(t, http.MethodGet, endpoint+"/"+bucket+"?max-keys=0", "")
			return isPublic == (response.StatusCode == http.StatusOK)
		},
		"GetBucketLocation": func(endpoint string, isPublic bool) bool {
			response, _ := sendRequest(t, http.MethodGet, endpoint+"/"+bucket+"?location", "")
			return isPublic == (response.StatusCode == http.StatusOK)
		},
	} {
		for _, acl := range []types.BucketCannedACL{"public-read", "private", "public-read", "private"} {
			_, err := client.PutBucketAcl(t.Context(), &s3.PutBucketAclInput{Bucket: &bucket, ACL: acl})
			require.NoError(t, err)
			for _, node := range cluster.GetFile().Nodes {
				assert.True(t, check(node.S3Endpoint, acl == "public-read"), "%s on %s after PutBucketAcl %s", name, node.ID, acl)
			}
		}
	}
}

func TestSettingsAreNotReportedWithoutQuorum(t *testing.T) {
	bucket := createBucket(t)
	sources, err := listSources(bucket)
	require.NoError(t, err)
	for _, nodeID := range sources {
		if string(nodeID) != gateway.ID {
			require.NoError(t, cluster.PauseNode(string(nodeID)))
			t.Cleanup(func() { _ = cluster.ResumeNode(string(nodeID)) })
		}
	}
	var requests sync.WaitGroup
	for _, subresource := range []string{"acl", "cors"} {
		requests.Go(func() {
			response, body := sendSigned(t, http.MethodGet, "/"+bucket+"?"+subresource, "")
			assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode, body)
		})
	}
	response, body := sendRequest(t, http.MethodGet, gateway.S3Endpoint+"/"+bucket+"/key", "")
	requests.Wait()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, body)
}

func TestConcurrentCreationsWithDifferentACLsHaveOneWinner(t *testing.T) {
	client := newSDKClient()
	for round := range 60 {
		bucket := fmt.Sprintf("bucket-%d", bucketCount.Add(1))
		var codes [2]string
		var creations sync.WaitGroup
		for index, acl := range []types.BucketCannedACL{"public-read", "private"} {
			creations.Go(func() {
				time.Sleep(time.Duration(index*round) * 50 * time.Microsecond) // The second request arrives at every step of the first.
				_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket, ACL: acl},
					func(options *s3.Options) { options.BaseEndpoint = &cluster.GetFile().Nodes[index].S3Endpoint })
				codes[index] = getErrorCode(err)
			})
		}
		creations.Wait()
		require.ElementsMatch(t, []string{"<nil>", "BucketAlreadyOwnedByYou"}, codes)
		response, _ := sendRequest(t, http.MethodGet, gateway.S3Endpoint+"/"+bucket, "")
		require.Equal(t, codes[0] == "<nil>", response.StatusCode == http.StatusOK)
		_, err := client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: &bucket})
		require.NoError(t, err)
	}
}

// A second config version would need the new bucket's quorum, and leave object ACLs on until it is chosen.
func TestOwnershipIsInFirstConfig(t *testing.T) {
	bucket := fmt.Sprintf("bucket-%d", bucketCount.Add(1))
	_, err := newSDKClient().CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket, ObjectOwnership: types.ObjectOwnershipBucketOwnerEnforced})
	require.NoError(t, err)
	shown, err := adminClient.ShowBucket(t.Context(), adminapi.ShowBucketRequest{Name: bucket})
	require.NoError(t, err)
	require.EqualValues(t, 1, shown.Version)
}
