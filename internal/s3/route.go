package s3

import (
	"cmp"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

type operation struct {
	name       string
	right      directory.Right // On the bucket.
	serve      func(*request) error
	options    optionSet // Those that it applies.
	isUnsigned bool      // The request's head carries no signature.
	isListing  bool      // Query parameters select what the response reveals.
}

type resourceKind uint8

const (
	serviceResource resourceKind = iota
	bucketResource
	objectResource
)

type routeKey struct {
	kind        resourceKind
	method      string
	subresource string
}

const (
	readRight  = directory.RightRead
	writeRight = directory.RightWrite
	adminRight = directory.RightAdmin

	copySourceHeader = "x-amz-copy-source"
)

var (
	unknownOperation      = &operation{name: "Unknown"}
	createBucketOperation = &operation{name: "CreateBucket", serve: (*request).createBucket, options: checksumOptions}
	deleteBucketOperation = &operation{name: "DeleteBucket", right: adminRight, serve: (*request).deleteBucket}
	preflightOperation    = &operation{name: "Preflight", serve: (*request).servePreflight, isUnsigned: true}
	putObjectOperation    = &operation{name: "PutObject", right: writeRight, serve: (*request).putObject, options: objectWriteOptions | checksumOptions | taggingOption}
	uploadPartOperation   = &operation{name: "UploadPart", right: writeRight, serve: (*request).uploadPart, options: partNumberOption | checksumOptions}
)

// copyOperations replace an operation when the request has copySourceHeader.
var copyOperations = map[*operation]*operation{
	putObjectOperation:  {name: "CopyObject", right: writeRight, serve: (*request).copyObject, options: objectWriteOptions | copySourceOptions | taggingOption},
	uploadPartOperation: {name: "UploadPartCopy", right: writeRight, serve: (*request).copyPart, options: partNumberOption | copySourceOptions | copyRangeOption},
}

var operations = map[routeKey]*operation{
	{serviceResource, "GET", ""}: {name: "ListBuckets", serve: (*request).listBuckets, isListing: true},

	{bucketResource, "PUT", ""}:           createBucketOperation,
	{bucketResource, "HEAD", ""}:          {name: "HeadBucket", right: readRight, serve: (*request).headBucket},
	{bucketResource, "DELETE", ""}:        deleteBucketOperation,
	{bucketResource, "GET", ""}:           {name: "ListObjects", right: readRight, serve: (*request).listObjects, isListing: true},
	{bucketResource, "GET", "versions"}:   {name: "ListObjectVersions", right: readRight, serve: (*request).listObjectVersions, isListing: true},
	{bucketResource, "GET", "uploads"}:    {name: "ListMultipartUploads", right: writeRight, serve: (*request).listUploads, isListing: true},
	{bucketResource, "GET", "location"}:   {name: "GetBucketLocation", right: readRight, serve: (*request).getBucketLocation},
	{bucketResource, "GET", "versioning"}: {name: "GetBucketVersioning", right: readRight, serve: (*request).getBucketVersioning},
	{bucketResource, "PUT", "versioning"}: {name: "PutBucketVersioning", right: adminRight, serve: (*request).putBucketVersioning, options: checksumOptions},
	{bucketResource, "GET", "acl"}:        {name: "GetBucketAcl", right: adminRight, serve: (*request).getBucketACL},
	{bucketResource, "PUT", "acl"}:        {name: "PutBucketAcl", right: adminRight, serve: (*request).putBucketACL, options: checksumOptions},
	{bucketResource, "GET", "cors"}:       {name: "GetBucketCors", right: adminRight, serve: (*request).getBucketCORS},
	{bucketResource, "PUT", "cors"}:       {name: "PutBucketCors", right: adminRight, serve: (*request).putBucketCORS, options: checksumOptions},
	{bucketResource, "DELETE", "cors"}:    {name: "DeleteBucketCors", right: adminRight, serve: (*request).deleteBucketCORS},
	{bucketResource, "POST", "delete"}:    {name: "DeleteObjects", right: writeRight, serve: (*request).deleteObjects, options: checksumOptions | bypassRetentionOption},
	{bucketResource, "POST", ""}:          {name: "PostObject", serve: (*request).postObject, isUnsigned: true, options: checksumOptions | taggingOption},

	{bucketResource, "GET", "lifecycle"}:    {name: "GetBucketLifecycleConfiguration", right: adminRight, serve: (*request).getBucketLifecycle},
	{bucketResource, "PUT", "lifecycle"}:    {name: "PutBucketLifecycleConfiguration", right: adminRight, serve: (*request).putBucketLifecycle, options: checksumOptions},
	{bucketResource, "DELETE", "lifecycle"}: {name: "DeleteBucketLifecycle", right: adminRight, serve: (*request).deleteBucketLifecycle},

	{bucketResource, "GET", "notification"}: {name: "GetBucketNotificationConfiguration", right: adminRight, serve: (*request).getBucketNotification},
	{bucketResource, "PUT", "notification"}: {name: "PutBucketNotificationConfiguration", right: adminRight, serve: (*request).putBucketNotification, options: checksumOptions},

	{objectResource, "GET", ""}:            {name: "GetObject", right: readRight, serve: (*request).getObject, options: objectReadOptions | partNumberOption},
	{objectResource, "HEAD", ""}:           {name: "HeadObject", right: readRight, serve: (*request).getObject, options: objectReadOptions | partNumberOption},
	{objectResource, "PUT", ""}:            putObjectOperation,
	{objectResource, "DELETE", ""}:         {name: "DeleteObject", right: writeRight, serve: (*request).deleteObject, options: objectWriteOptions | anyVersionOptions | bypassRetentionOption},
	{objectResource, "GET", "attributes"}:  {name: "GetObjectAttributes", right: readRight, serve: (*request).getObjectAttributes, options: objectReadOptions | objectAttributesOption},
	{objectResource, "GET", "acl"}:         {name: "GetObjectAcl", right: readRight, serve: (*request).getObjectACL, options: anyVersionOptions},
	{objectResource, "PUT", "acl"}:         {name: "PutObjectAcl", right: writeRight, serve: (*request).putObjectACL, options: anyVersionOptions | checksumOptions},
	{objectResource, "GET", "tagging"}:     {name: "GetObjectTagging", right: readRight, serve: (*request).getObjectTagging, options: anyVersionOptions},
	{objectResource, "PUT", "tagging"}:     {name: "PutObjectTagging", right: writeRight, serve: (*request).putObjectTagging, options: anyVersionOptions | checksumOptions},
	{objectResource, "DELETE", "tagging"}:  {name: "DeleteObjectTagging", right: writeRight, serve: (*request).deleteObjectTagging, options: anyVersionOptions},
	{objectResource, "POST", "uploads"}:    {name: "CreateMultipartUpload", right: writeRight, serve: (*request).createUpload, options: taggingOption},
	{objectResource, "PUT", "uploadId"}:    uploadPartOperation,
	{objectResource, "GET", "uploadId"}:    {name: "ListParts", right: writeRight, serve: (*request).listParts},
	{objectResource, "POST", "uploadId"}:   {name: "CompleteMultipartUpload", right: writeRight, serve: (*request).completeUpload, options: objectWriteOptions | objectSizeOption | checksumOptions},
	{objectResource, "DELETE", "uploadId"}: {name: "AbortMultipartUpload", right: writeRight, serve: (*request).abortUpload},
}

// The query parameters that select an operation of S3, supported or not.
var (
	objectSubresources = strings.Fields(`acl annotation attributes legal-hold renameObject restore retention select tagging torrent uploadId uploads`)
	bucketSubresources = strings.Fields(`abac accelerate analytics cors delete encryption intelligent-tiering inventory lifecycle
		location logging metadataConfiguration metadataTable metrics notification object-lock ownershipControls policy policyStatus
		publicAccessBlock replication requestPayment session versioning versions website`)
)

// getMethod returns the method as a constant, to avoid an allocation.
func getMethod(method []byte) string {
	for _, known := range [...]string{"GET", "PUT", "HEAD", "DELETE", "POST", "OPTIONS"} {
		if string(method) == known {
			return known
		}
	}
	return string(method)
}

// selectRoute sets the bucket, the key and the operation.
func (r *request) selectRoute() error {
	r.resolveAddress()
	kind := serviceResource
	if r.key != "" {
		kind = objectResource
	} else if r.bucket != "" {
		kind = bucketResource
	}
	subresource, otherSubresource := r.findSubresources()
	found := operations[routeKey{kind, r.Method, subresource}]
	switch {
	case r.Method == http.MethodOptions && kind != serviceResource:
		found = preflightOperation
	case otherSubresource != "":
		return s3error.New(s3error.NotImplemented, "the subresources %q and %q cannot be combined", subresource, otherSubresource)
	case found == nil && subresource != "":
		return s3error.New(s3error.NotImplemented, "%s with the subresource %q is not supported", r.Method, subresource)
	case found == nil:
		return s3error.New(s3error.MethodNotAllowed, "method %s is not allowed on this resource", r.Method)
	case r.Method == http.MethodPut && r.Headers.Has(copySourceHeader):
		found = cmp.Or(copyOperations[found], found)
	}
	r.operation = found
	if kind == serviceResource {
		return nil
	}
	if err := routing.ValidateBucketName(r.bucket); err != nil {
		if found == createBucketOperation {
			return s3error.New(s3error.InvalidBucketName, "%v", err)
		}
		return s3error.New(s3error.NoSuchBucket, "%v", err)
	}
	if id, isPresent := r.Query.Lookup("versionId"); kind == objectResource && isPresent && (id != "" || r.operation.right != readRight) {
		return cmp.Or(validateKey(r.key), r.selectVersion(id))
	} else if kind == objectResource {
		return validateKey(r.key)
	}
	return nil
}

// findSubresources returns the first two subresources in the query, or "" for each that is missing.
func (r *request) findSubresources() (first, second string) {
	for _, parameter := range r.Query {
		if !r.isSubresource(parameter) {
			continue
		} else if first != "" {
			return first, parameter.Name
		}
		first = parameter.Name
	}
	return first, ""
}

// isSubresource also takes an unknown parameter without a value for a subresource, unless the request only reads.
// Otherwise "DELETE /bucket?newFeature" would delete the bucket.
func (r *request) isSubresource(parameter message.Field) bool {
	switch name := parameter.Name; {
	case message.IsAmazonHeader(name) || strings.HasPrefix(name, "x-") || name == "partNumber" || name == "versionId":
		return false
	case slices.Contains(objectSubresources, name):
		return true
	case slices.Contains(bucketSubresources, name): // "GET /bucket/key?session=abc" has a parameter of the application.
		return !r.isRead() || r.key == "" || parameter.Value == ""
	}
	return !r.isRead() && parameter.Value == ""
}

// validateKey must precede every use of a client's key: the gateway's principal could otherwise reach hidden entries.
func validateKey(key string) error {
	err := object.ValidateKey(key)
	switch {
	case err == nil:
		return nil
	case len(key) > object.MaxKeyLength:
		return s3error.New(s3error.KeyTooLong, "%v", err)
	}
	return s3error.New(s3error.InvalidURI, "%v", err)
}

func (r *request) selectVersion(id string) (err error) {
	if id == "" || id != object.NullVersionID && r.operation.options&namedVersionOption == 0 {
		return s3error.New(s3error.InvalidArgument, "%s does not accept the version ID %q", r.operation.name, id)
	}
	r.selector, err = parseVersionID(r.key, id)
	return err
}

// normalizeDomains returns the domains with a leading dot, longest first.
func normalizeDomains(domains []string) []string {
	normalized := []string{".localhost"}
	for _, domain := range domains {
		normalized = append(normalized, "."+strings.Trim(strings.ToLower(domain), "."))
	}
	slices.SortFunc(normalized, func(a, b string) int { return len(b) - len(a) })
	return normalized
}

func (r *request) resolveAddress() {
	if r.server.options.IsBehindProxy {
		if forwarded, _, _ := strings.Cut(r.Headers.Get("x-forwarded-host"), ","); forwarded != "" {
			r.SetHeader("host", strings.TrimSpace(forwarded))
		}
	}
	host := r.Headers.Get("host")
	if strings.Contains(host, ":") {
		host, _, _ = net.SplitHostPort(host)
	}
	host = strings.ToLower(host)
	for _, domain := range r.server.options.Domains {
		if host == domain[1:] {
			break
		}
		if bucket, isSubdomain := strings.CutSuffix(host, domain); isSubdomain {
			r.bucket, r.hostBucket, r.key = bucket, bucket, r.Path[1:]
			return
		}
	}
	r.bucket, r.key, _ = strings.Cut(r.Path[1:], "/")
}
