package upgrade

import (
	"fmt"
	"io"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

const (
	versionedBucket = "versioned"
	versionedKey    = "clip"
)

// versionedState is what S3 shows of versionedBucket, one line for each version, delete marker and lifecycle rule.
type versionedState struct {
	Versions, DeleteMarkers, Rules []string
}

// enableVersioning leaves a null version, and a rule that expires nothing for a century.
func (c s3Client) enableVersioning() {
	require.Empty(c.t, c.putObject(versionedBucket, versionedKey, "null", 100))
	require.Empty(c.t, getErrorCode(c.PutBucketVersioning(c.t.Context(), &s3.PutBucketVersioningInput{Bucket: new(versionedBucket),
		VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}})))
	rule := types.LifecycleRule{ID: new("old"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("cl")},
		NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(36_500))}}
	require.Empty(c.t, getErrorCode(c.PutBucketLifecycleConfiguration(c.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new(versionedBucket), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}}})))
}

// writeVersions adds three versions and a delete marker to versionedKey, and a version that it deletes again.
func (c s3Client) writeVersions(label string) {
	for _, size := range []int{100, 1_100_000} {
		require.Empty(c.t, c.putObject(versionedBucket, versionedKey, label, size, func(input *s3.PutObjectInput) { input.Tagging = new("label=" + label) }))
	}
	c.deleteObject(versionedBucket, versionedKey)
	require.Empty(c.t, c.putObject(versionedBucket, versionedKey, label, 200))
	output, err := c.PutObject(c.t.Context(), &s3.PutObjectInput{Bucket: new(versionedBucket), Key: new(versionedKey)})
	require.NoError(c.t, err)
	require.Empty(c.t, getErrorCode(c.DeleteObject(c.t.Context(),
		&s3.DeleteObjectInput{Bucket: new(versionedBucket), Key: new(versionedKey), VersionId: output.VersionId})))
}

func (c s3Client) readVersions() *versionedState {
	state := &versionedState{}
	listed, err := c.ListObjectVersions(c.t.Context(), &s3.ListObjectVersionsInput{Bucket: new(versionedBucket)})
	require.NoError(c.t, err)
	for _, version := range listed.Versions {
		state.Versions = append(state.Versions, c.describeVersion(version))
	}
	for _, marker := range listed.DeleteMarkers {
		state.DeleteMarkers = append(state.DeleteMarkers, fmt.Sprint(*marker.VersionId, " ", marker.LastModified.UTC()))
	}
	lifecycle, err := c.GetBucketLifecycleConfiguration(c.t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: new(versionedBucket)})
	require.NoError(c.t, err)
	for _, rule := range lifecycle.Rules {
		state.Rules = append(state.Rules, fmt.Sprintln(*rule.ID, rule.Status, aws.ToString(rule.Filter.Prefix), *rule.NoncurrentVersionExpiration.NoncurrentDays))
	}
	return state
}

func (c s3Client) describeVersion(version types.ObjectVersion) string {
	output, err := c.GetObject(c.t.Context(), &s3.GetObjectInput{Bucket: new(versionedBucket), Key: version.Key, VersionId: version.VersionId})
	require.NoError(c.t, err)
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	require.NoError(c.t, err)
	tagging, err := c.GetObjectTagging(c.t.Context(), &s3.GetObjectTaggingInput{Bucket: new(versionedBucket), Key: version.Key, VersionId: version.VersionId})
	require.NoError(c.t, err)
	description := fmt.Sprint(*version.VersionId, " ", version.LastModified.UTC(), " ", *version.ETag, " ", hashBody(body))
	for _, tag := range tagging.TagSet {
		description += fmt.Sprintf(" %s=%s", *tag.Key, *tag.Value)
	}
	return description
}

// checkVersions requires that the earlier release's versions are whole, and stay so below new ones.
func (c s3Client) checkVersions(expected *versionedState) {
	require.Len(c.t, expected.Versions, 7)
	require.Equal(c.t, expected, c.readVersions())
	c.writeVersions("upgraded")
	changed := c.readVersions()
	require.Equal(c.t, expected.Versions, slices.Delete(changed.Versions, 0, 3))
	require.Equal(c.t, expected.DeleteMarkers, slices.Delete(changed.DeleteMarkers, 0, 1))
}
