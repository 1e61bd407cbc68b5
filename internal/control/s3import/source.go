package s3import

import (
	"context"
	"io"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// lookupLimit is the page size of findObject. With 1, MinIO looks the prefix up as a path instead of listing it.
const lookupLimit = 10

// SourceObject describes an object of a Source. A listing sets Key and Size, and may set ETag and ModifiedAt.
type SourceObject struct {
	Key        string
	Size       int64
	ETag       string    // Without quotes.
	ModifiedAt time.Time // It is zero if the store does not tell it.
	Attributes []object.Attribute
	// IsETagOpaque means that the ETag is no MD5, whatever its form.
	IsETagOpaque bool
}

// ListQuery selects one page of a Source's listing.
type ListQuery struct {
	Prefix, StartAfter string
	Token              string // The NextToken of the previous page. It overrides StartAfter.
	Limit              int    // 0 means the store's default.
}

// ListPage holds objects in the store's order. That of SeaweedFS is not the order of the keys' bytes.
type ListPage struct {
	Objects   []SourceObject
	NextToken string // It is "" in the last page.
}

// Source is a bucket of another store. It is safe for concurrent use.
//
// Only a listing proves that a key exists or is absent (R24). A store may resolve a path to the object of another key, and a proxy
// may answer in its place. So an error of any method leaves that question open.
type Source interface {
	// ListPage returns an error unless the store has answered with a valid listing.
	ListPage(ctx context.Context, query ListQuery) (*ListPage, error)
	// DescribeObject completes an element of a ListPage. It fails if the store describes another object.
	DescribeObject(ctx context.Context, listed SourceObject) (*SourceObject, error)
	// GetPartSize returns the size of a part of a multipart object, or 0 if the store does not tell it.
	GetPartSize(ctx context.Context, described *SourceObject, partNumber int) (int64, error)
	// OpenObject returns the body from offset on. It fails if the object has changed.
	OpenObject(ctx context.Context, described *SourceObject, offset int64) (io.ReadCloser, error)
}

// Connector returns the Source that source names. It sends nothing.
type Connector func(source *adminapi.ImportSource) (Source, error)

// findObject returns the listed object with key, or nil if source has none. A key is the first of those that start with it.
func findObject(ctx context.Context, source Source, key string) (*SourceObject, error) {
	for query := (ListQuery{Prefix: key, Limit: lookupLimit}); ; {
		page, err := source.ListPage(ctx, query)
		if err != nil {
			return nil, err
		}
		for _, listed := range page.Objects {
			if listed.Key == key {
				return &listed, nil
			}
		}
		if query.Token = page.NextToken; len(page.Objects) > 0 || query.Token == "" {
			return nil, nil
		}
	}
}
