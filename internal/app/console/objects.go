package console

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const objectPageSize = 100

// Objects is the part of dispatch.Dispatcher that the console uses.
type Objects interface {
	List(ctx context.Context, bucket string, options dispatch.ListOptions) (*wire.ListReply, error)
	Get(ctx context.Context, bucket, key string, options dispatch.GetOptions) (*dispatch.Object, error)
	GetVersion(ctx context.Context, bucket, key string, selector wire.VersionSelector, options dispatch.GetOptions) (*dispatch.Object, error)
	OpenBody(ctx context.Context, found *dispatch.Object, selected object.Range) io.ReadCloser
}

// listedObject is an object, a version, a delete marker or a common prefix.
type listedObject struct {
	Key        string    `json:"key"`
	IsPrefix   bool      `json:"is_prefix,omitempty"`
	Size       int64     `json:"size"`
	ModifiedAt time.Time `json:"modified_at"`
	VersionID  string    `json:"version_id,omitempty"`
	IsLatest   bool      `json:"is_latest,omitempty"`
	IsMarker   bool      `json:"is_marker,omitempty"`
}

type objectPage struct {
	adminapi.Page[listedObject]
	NextAfterVersion string `json:"next_after_version,omitempty"`
}

type objectDetails struct {
	Size        int64             `json:"size"`
	ModifiedAt  time.Time         `json:"modified_at"`
	ETag        string            `json:"etag"`
	Attributes  map[string]string `json:"attributes"`
	PreviewKind previewKind       `json:"preview_kind,omitempty"`
	DownloadURL string            `json:"download_url"`
}

// validateNames refuses the system bucket and hidden keys, which hold secrets and the cluster's own state. A key may be "".
func validateNames(bucket string, keys ...string) error {
	err := routing.ValidateBucketName(bucket)
	for _, key := range keys {
		if key != "" {
			err = cmp.Or(err, object.ValidateKey(key))
		}
	}
	if err != nil {
		return wire.WrapInvalid(err)
	}
	return nil
}

func (c *Console) listObjects(r *http.Request) (any, error) {
	bucket := r.FormValue("bucket")
	options := dispatch.ListOptions{Prefix: r.FormValue("prefix"), Delimiter: "/", StartAfter: r.FormValue("start_after"), Limit: objectPageSize,
		IncludeVersions: r.FormValue("versions") != ""}
	after, err := wire.ParseVersionSelector(options.StartAfter, r.FormValue("after_version"))
	if err := cmp.Or(err, validateNames(bucket, options.Prefix, options.StartAfter)); err != nil {
		return nil, err
	}
	options.AfterVersion = after.ID
	reply, err := c.options.Objects.List(r.Context(), bucket, options)
	if err != nil {
		return nil, err
	}
	page := new(objectPage)
	for _, item := range reply.Items {
		listed := listedObject{Key: item.Key, IsPrefix: item.IsPrefix, Size: item.Size, ModifiedAt: adminapi.DecodeTime(item.ModifiedAt)}
		if options.IncludeVersions && !item.IsPrefix {
			version, isVersion := item.DescribeVersion()
			if !isVersion {
				continue
			}
			state := version.VersionState
			listed.VersionID, listed.ModifiedAt, listed.IsLatest, listed.IsMarker = state.FormatID(item.Key), adminapi.DecodeTime(state.CreatedAt), version.IsLatest, state.IsMarker
		}
		page.Items = append(page.Items, listed)
	}
	if reply.IsTruncated {
		last := &reply.Items[len(reply.Items)-1]
		if page.NextStartAfter = last.Key; last.IsVersion() {
			page.NextAfterVersion = object.FormatVersionID(last.Key, last.VersionState.ID)
		}
	}
	return page, nil
}

// selectObjectName returns the parameters of r that name one version of an object.
func selectObjectName(r *http.Request) url.Values {
	return url.Values{"bucket": {r.FormValue("bucket")}, "key": {r.FormValue("key")}, "version_id": {r.FormValue("version_id")}}
}

func (c *Console) getObject(ctx context.Context, name url.Values, options dispatch.GetOptions) (*dispatch.Object, error) {
	bucket, key := name.Get("bucket"), name.Get("key")
	selector, err := wire.ParseVersionSelector(key, name.Get("version_id"))
	if err := cmp.Or(err, validateNames(bucket, key)); err != nil {
		return nil, err
	} else if selector == (wire.VersionSelector{}) {
		return c.options.Objects.Get(ctx, bucket, key, options)
	}
	found, err := c.options.Objects.GetVersion(ctx, bucket, key, selector, options)
	if err == nil && found.Entry.IsTombstone {
		return nil, wire.NewError(wire.CodeNotFound, "version %s of key %q is a delete marker", name.Get("version_id"), key)
	}
	return found, err
}

func (c *Console) describeObject(r *http.Request) (any, error) {
	name := selectObjectName(r)
	found, err := c.getObject(r.Context(), name, dispatch.GetOptions{IsHeadOnly: true})
	if err != nil {
		return nil, err
	}
	entry := &found.Entry
	details := &objectDetails{Size: entry.Size, ModifiedAt: adminapi.DecodeTime(entry.ModifiedAt), ETag: entry.GetETag(), Attributes: map[string]string{},
		DownloadURL: formatDownloadURL(r.Header.Get(sessionHeader), name)}
	_, details.PreviewKind = selectContentType(entry)
	for _, attribute := range entry.Attributes {
		details.Attributes[attribute.Name] = attribute.Value
	}
	return details, nil
}
