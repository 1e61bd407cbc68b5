package adminapi

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// OperationSetQuota takes a QuotaRequest, and returns the resulting Quota.
const OperationSetQuota = "bucket.set-quota"

// Quota has the limits of routing.Quota. 0 means none.
type Quota struct {
	MaxBytes   int64 `json:"max_bytes"`
	MaxObjects int64 `json:"max_objects"`
}

// NewQuota returns the JSON form of quota.
func NewQuota(quota routing.Quota) Quota { return Quota{quota.MaxBytes, quota.MaxObjects} }

// QuotaRequest replaces the limits that are not nil.
type QuotaRequest struct {
	Name       string `json:"name"`
	MaxBytes   *int64 `json:"max_bytes,omitempty"`
	MaxObjects *int64 `json:"max_objects,omitempty"`
}

// SetQuota returns once every later write follows the quota (R17).
func (c *Client) SetQuota(ctx context.Context, request QuotaRequest) (quota Quota, err error) {
	err = c.executeOperation(ctx, OperationSetQuota, request, &quota)
	return quota, err
}

// BucketUsage is the size and the request rate of one bucket.
type BucketUsage struct {
	Name        string  `json:"name"`
	ObjectCount int64   `json:"object_count"`
	ByteCount   int64   `json:"byte_count"` // As routing.Usage counts them.
	RequestRate float64 `json:"request_rate"`
	QuotaFill   float64 `json:"quota_fill"` // 0 without a quota.
}
