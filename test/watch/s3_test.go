package watch

import (
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func (c *testCluster) openS3Client(accessKey, secretKey string) *s3.Client {
	nodes := c.GetFile().Nodes
	return s3.New(s3.Options{BaseEndpoint: &nodes[len(nodes)-1].S3Endpoint, Region: "us-east-1", UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, "")})
}

func (c *testCluster) makePublic(name string) {
	_, err := c.openS3Client(c.File.AccessKey, c.File.SecretKey).PutBucketAcl(c.ctx, &s3.PutBucketAclInput{Bucket: &name, ACL: types.BucketCannedACLPublicRead})
	require.NoError(c, err)
}
