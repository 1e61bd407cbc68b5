package object

import "time"

const (
	// BlobLifetime is how long a source keeps a blob that no entry refers to, after its last chunk, renewal or unpin.
	BlobLifetime = 5 * time.Minute
	// BlobRenewalInterval separates the renewals by which an upload or an import keeps its blobs.
	BlobRenewalInterval = 30 * time.Second
)
