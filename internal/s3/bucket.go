package s3

import (
	"context"
	"encoding/xml"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	maxBucketPageSize   = 10_000
	maxCreationAttempts = 3
	listBucketsTimeout  = 3 * time.Second
	refreshTimeout      = time.Second
)

// refreshDirectory brings this node's copy of the directory up to date. If the system bucket is unavailable, the copy
// serves as it is.
func (r *request) refreshDirectory() {
	ctx, cancel := context.WithTimeout(r.ctx, refreshTimeout)
	defer cancel()
	_ = r.server.options.Directory.Refresh(ctx)
}

// refreshConfig makes the request's config reflect every acknowledged change. It needs the admin right on that config.
func (r *request) refreshConfig() (err error) {
	r.refreshDirectory()
	if r.config, err = r.authorizeClient(r.bucket, adminAccess); err != nil {
		return err
	}
	confirmed, err := r.fetchConfig(r.ctx, r.config)
	if err != nil {
		return err
	}
	if r.config = confirmed; !r.caller.HasRight(r.config, adminAccess) {
		return r.createAccessError(r.bucket)
	}
	return nil
}

func (r *request) updateSettings(update func(*routing.Settings)) error {
	var updated routing.Settings
	err := r.server.options.Admin.UpdateSettings(r.beginCommand(), r.bucket, func(settings *routing.Settings) {
		update(settings)
		updated = *settings
	})
	if err != nil {
		return err
	}
	r.auditAccessSettings(&updated)
	_ = r.refreshConfig() // It only updates the response's headers. The change has taken effect.
	return nil
}

func (r *request) listBuckets() error {
	if r.caller.Key == nil || r.caller.Grant != nil {
		return r.createAccessError("")
	}
	limit, err := parseCount("max-buckets", r.Query.Get("max-buckets"), 0)
	if err != nil || r.Query.Has("max-buckets") && (limit == 0 || limit > maxBucketPageSize) {
		return s3error.New(s3error.InvalidArgument, "max-buckets %q is not an integer from 1 to %d", r.Query.Get("max-buckets"), maxBucketPageSize)
	}
	marker, err := decodeContinuationToken(r.Query.Get("continuation-token"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, listBucketsTimeout)
	defer cancel()
	if err := r.server.options.Directory.Refresh(ctx); err != nil {
		return s3error.New(s3error.ServiceUnavailable, "the list of buckets needs the system bucket, which does not answer: %v", err)
	}
	if err := r.server.options.Directory.CheckRestored(ctx, "further buckets"); err != nil {
		return s3error.New(s3error.ServiceUnavailable, "%v", err)
	}
	prefix := r.Query.Get("prefix")
	configs := slices.DeleteFunc(slices.Clone(r.server.options.Directory.ListConfigs()), func(config *routing.Config) bool {
		return config.PartitionID == routing.SystemBucketID || config.Name <= marker || !strings.HasPrefix(config.Name, prefix) || !r.caller.Key.HasRight(config, directory.RightRead)
	})
	slices.SortFunc(configs, func(a, b *routing.Config) int { return strings.Compare(a.Name, b.Name) })

	document := startDocument("ListAllMyBucketsResult")
	document.addOwner("Owner")
	document.addOptionalText("Prefix", prefix)
	if limit > 0 && len(configs) > limit {
		configs = configs[:limit]
		document.addText("ContinuationToken", encodeContinuationToken(configs[limit-1].Name))
	}
	document.openElement("Buckets")
	for _, config := range configs {
		document.openElement("Bucket")
		document.addText("Name", config.Name)
		document.addTime("CreationDate", config.Settings.CreatedAt)
		document.addText("BucketRegion", region)
		document.closeElement("Bucket")
	}
	document.closeElement("Buckets")
	return r.writeDocument(document)
}

func (r *request) checkBucketConfiguration() error {
	text, err := r.readBody(maxSettingsXMLSize)
	if err != nil || len(text) == 0 {
		return err
	}
	var input struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Others             []struct{ XMLName xml.Name } `xml:",any"`
	}
	switch err := parseXML(text, &input); {
	case err != nil:
		return err
	case len(input.Others) > 0:
		return s3error.New(s3error.NotImplemented, "bucket configuration %s is not supported", input.Others[0].XMLName.Local)
	case input.LocationConstraint != "" && input.LocationConstraint != region && input.LocationConstraint != r.claim.GetRegion():
		return s3error.New(s3error.InvalidLocationConstraint, "LocationConstraint is %q, expected %s or the region of the signature", input.LocationConstraint, region)
	}
	return nil
}

// createBucket succeeds on an existing bucket, as S3 does in us-east-1. Unlike S3 it never changes that bucket's ACL,
// because tools that create the bucket before each upload would make a public bucket private.
func (r *request) createBucket() error {
	errExists := s3error.New(s3error.BucketAlreadyOwnedByYou, "bucket %q already exists", r.bucket)
	if !r.caller.HasRightOnName(r.bucket, adminAccess) {
		// Tools such as rclone create the bucket before each upload, and go on after errExists.
		upload := directory.Access{Action: directory.ActionUpload}
		if r.caller.Grant != nil {
			upload.Key = r.caller.Grant.Prefix
		}
		if r.caller.HasRightOnName(r.bucket, upload) {
			if _, err := r.authorizeClient(r.bucket, upload); err == nil {
				return errExists
			}
		}
		return r.createAccessError(r.bucket)
	}
	isPublic, err := parseCannedACL(r.Headers.Get(aclHeader))
	if err != nil {
		return err
	}
	if err := r.checkBucketConfiguration(); err != nil {
		return err
	}
	ownership, _ := parseOwnership(r.Headers.Get(ownershipHeader)) // checkOptions has refused an invalid header.
	ctx := r.beginCommand()
	for range maxCreationAttempts {
		r.config, err = r.server.options.Admin.CreateBucket(ctx, directory.Creation{Name: r.bucket, Creator: r.caller.Key, IsPublicRead: isPublic, Ownership: ownership})
		if wire.GetCode(err) == wire.CodeAlreadyExists {
			if err = r.refreshConfig(); wire.GetCode(err) == wire.CodeNoSuchBucket {
				continue // A deletion has followed the attempt.
			} else if err == nil && (r.Headers.Has(aclHeader) && isPublic != r.config.Settings.IsPublicRead ||
				r.Headers.Has(ownershipHeader) && ownership != r.config.Settings.GetOwnership()) {
				err = errExists
			}
		}
		if err == nil {
			r.setHeader("Location", "/"+r.bucket)
		}
		return err
	}
	return s3error.New(s3error.ServiceUnavailable, "bucket %q was deleted during each of %d attempts to create it; send the request again", r.bucket, maxCreationAttempts)
}

func (r *request) deleteBucket() error {
	if err := r.server.options.Admin.DeleteBucket(r.beginCommand(), r.bucket); err != nil {
		return err
	}
	r.refreshDirectory()
	return r.writeNoContent()
}

// headBucket asks the bucket's sources, because this node's directory may not have learned of a deletion yet.
func (r *request) headBucket() error {
	r.setHeader("x-amz-bucket-region", region)
	return r.runRead(r.bucket, new(r.getAccess()), func() error {
		_, err := r.server.options.Dispatcher.List(r.ctx, r.bucket, dispatch.NewProbeListOptions(""))
		return err
	})
}

// getBucketLocation returns the empty constraint, which means us-east-1.
func (r *request) getBucketLocation() error {
	if err := r.confirmReadRight(); err != nil {
		return err
	}
	return r.writeDocument(startDocument("LocationConstraint"))
}
