package s3test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestLifecycleRulesReturnAsSent(t *testing.T) {
	ctx, client, bucket := t.Context(), newSDKClient(), createBucket(t)
	tag := types.Tag{Key: aws.String("a"), Value: aws.String("<b>")}
	rules := []types.LifecycleRule{
		{ID: aws.String("all filters"), Status: "Enabled", Expiration: &types.LifecycleExpiration{Days: aws.Int32(2)}, Filter: &types.LifecycleRuleFilter{
			And: &types.LifecycleRuleAndOperator{Prefix: aws.String("logs/"), Tags: []types.Tag{tag}, ObjectSizeGreaterThan: aws.Int64(0), ObjectSizeLessThan: aws.Int64(9)}}},
		{ID: aws.String("date"), Status: "Disabled", Expiration: &types.LifecycleExpiration{Date: aws.Time(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))},
			Filter: &types.LifecycleRuleFilter{Tag: &tag}},
		{ID: aws.String("cleanup"), Status: "Enabled", Filter: &types.LifecycleRuleFilter{Prefix: aws.String("")},
			Expiration:                     &types.LifecycleExpiration{ExpiredObjectDeleteMarker: aws.Bool(true)},
			NoncurrentVersionExpiration:    &types.NoncurrentVersionExpiration{NoncurrentDays: aws.Int32(3), NewerNoncurrentVersions: aws.Int32(4)},
			AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: aws.Int32(5)}},
	}
	_, err := client.PutBucketLifecycleConfiguration(ctx,
		&s3.PutBucketLifecycleConfigurationInput{Bucket: &bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules}})
	require.NoError(t, err)
	output, err := client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &bucket})
	require.NoError(t, err)
	require.Equal(t, rules, output.Rules)
	require.Equal(t, types.TransitionDefaultMinimumObjectSizeAllStorageClasses128k, output.TransitionDefaultMinimumObjectSize)
	written, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: aws.String("logs/1"), Body: strings.NewReader("body"), Tagging: aws.String("a=%3Cb%3E")})
	require.NoError(t, err)
	require.Contains(t, *written.Expiration, `rule-id="all%20filters"`)
	_, err = client.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: &bucket})
	require.NoError(t, err)
	require.Nil(t, requireVersion(t, bucket, "logs/1", nil, "body").Expiration)
}

func TestLifecycleRulesThatWouldBeMisappliedAreRefused(t *testing.T) {
	const expiration = "<Expiration><Days>1</Days></Expiration>"
	bucket := createBucket(t)
	for rule, expected := range map[string]string{
		expiration + "<Transition><Days>1</Days><StorageClass>GLACIER</StorageClass></Transition>": "NotImplemented",
		expiration + "<Filter><Suffix>.log</Suffix></Filter>":                                      "NotImplemented",
		expiration + "<Filter><And><Prefix>a</Prefix><Prefix>b</Prefix></And></Filter>":            "InvalidArgument",
		expiration + "<Prefix>a</Prefix><Filter/>":                                                 "MalformedXML",
		expiration + expiration:                   "MalformedXML",
		"<Expiration><Days>0</Days></Expiration>": "InvalidArgument",
		"<Prefix>a</Prefix>":                      "InvalidArgument",

		expiration + "<Filter>logs/</Filter>":                                                               "MalformedXML",
		expiration + `<Filter Prefix="logs/"/>`:                                                             "MalformedXML",
		expiration + "<Filter><And>logs/</And></Filter>":                                                    "MalformedXML",
		expiration + "<Prefix><Value>logs/</Value></Prefix>":                                                "MalformedXML",
		expiration + "<Filter><ObjectSizeGreaterThan/></Filter>":                                            "MalformedXML",
		expiration + "<Filter><Tag><Key>a</Key><Value>1</Value><Key>b</Key><Value>2</Value></Tag></Filter>": "MalformedXML",
		expiration + "<Filter><Tag><Key>a</Key><Text>1</Text></Tag></Filter>":                               "NotImplemented",
		expiration + "<Status>Disabled</Status>":                                                            "MalformedXML",
		expiration + "</Rule><Prefix>logs/</Prefix><Rule>":                                                  "NotImplemented",
		expiration + "</Rule></LifecycleConfiguration><LifecycleConfiguration><Rule>":                       "MalformedXML",
		"<Expiration><Days>30</Days><Days>1</Days></Expiration>":                                            "MalformedXML",
	} {
		_, body := sendSigned(t, http.MethodPut, "/"+bucket+"?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status>"+rule+"</Rule></LifecycleConfiguration>")
		require.Contains(t, body, "<Code>"+expected+"</Code>", rule)
	}
	_, body := sendSigned(t, http.MethodGet, "/"+bucket+"?lifecycle", "")
	require.Contains(t, body, "NoSuchLifecycleConfiguration")
}
