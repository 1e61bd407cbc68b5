package adminapi

import (
	"context"
	"time"
)

// Operations on imports from S3 stores.
const (
	OperationStartImport = "bucket.import"
	OperationGetImport   = "bucket.import-status"
	OperationStopImport  = "bucket.stop-import"
)

// ImportSource names a bucket of an S3 store, and a credential that may list it, and read its objects and their tags.
type ImportSource struct {
	Endpoint     string `json:"endpoint"` // A URL without a path.
	Bucket       string `json:"bucket"`
	Region       string `json:"region,omitempty"` // The default is the bucket's location.
	AccessKey    string `json:"access_key"`
	SecretKey    string `json:"secret_key"`
	SessionToken string `json:"session_token,omitempty"`
	// IsSizeOnly declares that the store's ETags are no MD5, whatever their form, so that objects are checked by size only.
	IsSizeOnly bool `json:"size_only,omitempty"`
	// ShouldSkipTags imports the objects without their tags.
	ShouldSkipTags bool `json:"skip_tags,omitempty"`
}

// ImportRequest starts an import into the bucket Name, which it creates if there is none. It replaces a running import.
type ImportRequest struct {
	Name   string       `json:"name"`
	Source ImportSource `json:"source"`
}

// ImportState is the stage of an import.
type ImportState string

// Import states. In the first two, the bucket fetches missing keys from the source.
const (
	ImportRunning ImportState = "running"
	ImportFailed  ImportState = "failed"
	ImportDone    ImportState = "done"
	ImportStopped ImportState = "stopped"
)

// Import describes the current or last pass of a bucket's import over the source's listing. It holds no credential.
type Import struct {
	Source string      `json:"source"` // The endpoint and the bucket.
	State  ImportState `json:"state"`
	// The totals are those of a separate listing. They grow until IsTotalKnown is set.
	TotalCount   int64 `json:"total_count"`
	TotalBytes   int64 `json:"total_bytes"`
	IsTotalKnown bool  `json:"total_known"`
	// The objects that the pass has handled: copied, skipped because their key had been written, or failed.
	HandledCount int64 `json:"handled_count"`
	HandledBytes int64 `json:"handled_bytes"`
	FailedCount  int64 `json:"failed_count"`
	// The objects that all passes have copied, and those of them whose ETag is no verifiable checksum.
	CopiedCount   int64    `json:"copied_count"`
	SizeOnlyCount int64    `json:"size_only_count"`
	Failures      []string `json:"failures,omitempty"` // The first causes of FailedCount.
	Error         string   `json:"error,omitempty"`    // Why the import is not advancing, or has failed.
}

// StartImport returns once the bucket fetches missing keys from the source. The copy continues in the cluster.
func (c *Client) StartImport(ctx context.Context, request ImportRequest) (*Import, error) {
	return callOperation[Import](ctx, c, OperationStartImport, request)
}

// GetImport describes the last import of a bucket.
func (c *Client) GetImport(ctx context.Context, name string) (*Import, error) {
	return callOperation[Import](ctx, c, OperationGetImport, BucketRequest{Name: name})
}

// StopImport ends an import without the objects that have not arrived.
func (c *Client) StopImport(ctx context.Context, name string) (*Import, error) {
	return callOperation[Import](ctx, c, OperationStopImport, BucketRequest{Name: name})
}

// WaitForImport passes each description of the import to report, until it no longer runs.
func (c *Client) WaitForImport(ctx context.Context, name string, report func(*Import)) (current *Import, err error) {
	err = pollUntil(ctx, "the import of bucket "+name, 500*time.Millisecond, func() (isDone bool, err error) {
		if current, err = c.GetImport(ctx, name); err == nil {
			report(current)
		}
		return err == nil && current.State != ImportRunning, err
	})
	return current, err
}
