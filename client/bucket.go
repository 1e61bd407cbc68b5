package client

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// BucketInfo describes a bucket.
type BucketInfo struct {
	Name      string
	CreatedAt time.Time
}

// CreateBucket creates a bucket with three copies. name follows the rules of S3. It fails with [ErrBucketExists] if the
// name is taken.
func (c *Client) CreateBucket(ctx context.Context, name string) error {
	bound, release := c.bindContext(ctx)
	defer release()
	err := convertInvalid(routing.ValidateBucketName(name))
	if err == nil {
		_, err = c.admin.CreateBucket(bound, adminapi.CreateBucketRequest{Name: name})
	}
	return wrapError(ctx, "create bucket", name, "", err)
}

// DeleteBucket deletes a bucket. It fails with [ErrBucketNotEmpty] if the bucket holds an object, a version, a delete marker, or an
// event that its webhook has not accepted yet.
func (c *Client) DeleteBucket(ctx context.Context, name string) error {
	bound, release := c.bindContext(ctx)
	defer release()
	err := convertInvalid(routing.ValidateBucketName(name))
	if err == nil {
		err = c.admin.DeleteBucket(bound, name)
	}
	return wrapError(ctx, "delete bucket", name, "", err)
}

// ListBuckets returns the buckets on which the access key has a right, ordered by name.
func (c *Client) ListBuckets(ctx context.Context) ([]BucketInfo, error) {
	bound, release := c.bindContext(ctx)
	defer release()
	names, err := c.admin.ListBucketNames(bound)
	if err != nil {
		return nil, wrapError(ctx, "list buckets", "", "", err)
	}
	buckets := make([]BucketInfo, len(names))
	for index, name := range names {
		buckets[index] = BucketInfo(name)
	}
	return buckets, nil
}
