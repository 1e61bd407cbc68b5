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
	action     directory.Action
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

const copySourceHeader = "x-amz-copy-source"

var (
	unknownOperation      = &operation{name: "Unknown"}
	createBucketOperation = &operation{name: "CreateBucket", action: directory.ActionNone, serve: (*request).createBucket, options: checksumOptions}
	deleteBucketOperation = &operation{name: "DeleteBucket", action: directory.ActionAdminister, serve: (*request).deleteBucket}
	preflightOperation    = &operation{name: "Preflight", action: directory.ActionNone, serve: (*request).servePreflight, isUnsigned: true}
	putObjectOperation    = &operation{name: "PutObject", action: directory.ActionUpload, serve: (*request).putObject, options: objectWriteOptions | checksumOptions | newObjectOptions}
	uploadPartOperation   = &operation{name: "UploadPart", action: directory.ActionUpload, serve: (*request).uploadPart, options: partNumberOption | checksumOptions}
)

// copyOperations replace an operation when the request has copySourceHeader.
var copyOperations = map[*operation]*operation{
	putObjectOperation:  {name: "CopyObject", action: directory.ActionUpload, serve: (*request).copyObject, options: objectWriteOptions | copySourceOptions | newObjectOptions},
	uploadPartOperation: {name: "UploadPartCopy", action: directory.ActionUpload, serve: (*request).copyPart, options: partNumberOption | copySourceOptions | copyRangeOption},
}

var operations = map[routeKey]*operation{
	{serviceResource, "GET", ""}: {name: "ListBuckets", action: directory.ActionNone, serve: (*request).listBuckets, isListing: true},

	{bucketResource, "PUT", ""}:           createBucketOperation,
	{bucketResource, "HEAD", ""}:          {name: "HeadBucket", action: directory.ActionLocate, serve: (*request).headBucket},
	{bucketResource, "DELETE", ""}:        deleteBucketOperation,
	{bucketResource, "GET", ""}:           {name: "ListObjects", action: directory.ActionList, serve: (*request).listObjects, isListing: true},
	{bucketResource, "GET", "versions"}:   {name: "ListObjectVersions", action: directory.ActionList, serve: (*request).listObjectVersions, isListing: true},
	{bucketResource, "GET", "uploads"}:    {name: "ListMultipartUploads", action: directory.ActionUpload, serve: (*request).listUploads, isListing: true},
	{bucketResource, "GET", "location"}:   {name: "GetBucketLocation", action: directory.ActionLocate, serve: (*request).getBucketLocation},
	{bucketResource, "GET", "versioning"}: {name: "GetBucketVersioning", action: directory.ActionList, serve: (*request).getBucketVersioning},
	{bucketResource, "PUT", "versioning"}: {name: "PutBucketVersioning", action: directory.ActionAdminister, serve: (*request).putBucketVersioning, options: checksumOptions},
	{bucketResource, "GET", "acl"}:        {name: "GetBucketAcl", action: directory.ActionAdminister, serve: (*request).getBucketACL},
	{bucketResource, "PUT", "acl"}:        {name: "PutBucketAcl", action: directory.ActionAdminister, serve: (*request).putBucketACL, options: checksumOptions},
	{bucketResource, "GET", "cors"}:       {name: "GetBucketCors", action: directory.ActionAdminister, serve: (*request).getBucketCORS},
	{bucketResource, "PUT", "cors"}:       {name: "PutBucketCors", action: directory.ActionAdminister, serve: (*request).putBucketCORS, options: checksumOptions},
	{bucketResource, "DELETE", "cors"}:    {name: "DeleteBucketCors", action: directory.ActionAdminister, serve: (*request).deleteBucketCORS},
	{bucketResource, "POST", "delete"}:    {name: "DeleteObjects", action: directory.ActionModify, serve: (*request).deleteObjects, options: checksumOptions | bypassRetentionOption},
	{bucketResource, "POST", ""}:          {name: "PostObject", action: directory.ActionNone, serve: (*request).postObject, isUnsigned: true, options: checksumOptions | newObjectOptions},

	{bucketResource, "GET", "lifecycle"}:    {name: "GetBucketLifecycleConfiguration", action: directory.ActionAdminister, serve: (*request).getBucketLifecycle},
	{bucketResource, "PUT", "lifecycle"}:    {name: "PutBucketLifecycleConfiguration", action: directory.ActionAdminister, serve: (*request).putBucketLifecycle, options: checksumOptions},
	{bucketResource, "DELETE", "lifecycle"}: {name: "DeleteBucketLifecycle", action: directory.ActionAdminister, serve: (*request).deleteBucketLifecycle},

	{bucketResource, "GET", "policy"}:    {name: "GetBucketPolicy", action: directory.ActionAdminister, serve: (*request).getBucketPolicy},
	{bucketResource, "PUT", "policy"}:    {name: "PutBucketPolicy", action: directory.ActionAdminister, serve: (*request).putBucketPolicy, options: checksumOptions},
	{bucketResource, "DELETE", "policy"}: {name: "DeleteBucketPolicy", action: directory.ActionAdminister, serve: (*request).deleteBucketPolicy},

	{bucketResource, "GET", "ownershipControls"}:    {name: "GetBucketOwnershipControls", action: directory.ActionAdminister, serve: (*request).getBucketOwnership},
	{bucketResource, "PUT", "ownershipControls"}:    {name: "PutBucketOwnershipControls", action: directory.ActionAdminister, serve: (*request).putBucketOwnership, options: checksumOptions},
	{bucketResource, "DELETE", "ownershipControls"}: {name: "DeleteBucketOwnershipControls", action: directory.ActionAdminister, serve: (*request).deleteBucketOwnership},

	{bucketResource, "GET", "notification"}: {name: "GetBucketNotificationConfiguration", action: directory.ActionAdminister, serve: (*request).getBucketNotification},
	{bucketResource, "PUT", "notification"}: {name: "PutBucketNotificationConfiguration", action: directory.ActionAdminister, serve: (*request).putBucketNotification, options: checksumOptions},

	{objectResource, "GET", ""}:            {name: "GetObject", action: directory.ActionGet, serve: (*request).getObject, options: objectReadOptions | partNumberOption},
	{objectResource, "HEAD", ""}:           {name: "HeadObject", action: directory.ActionGet, serve: (*request).getObject, options: objectReadOptions | partNumberOption},
	{objectResource, "PUT", ""}:            putObjectOperation,
	{objectResource, "DELETE", ""}:         {name: "DeleteObject", action: directory.ActionModify, serve: (*request).deleteObject, options: objectWriteOptions | anyVersionOptions | bypassRetentionOption},
	{objectResource, "GET", "attributes"}:  {name: "GetObjectAttributes", action: directory.ActionGet, serve: (*request).getObjectAttributes, options: objectReadOptions | objectAttributesOption},
	{objectResource, "GET", "acl"}:         {name: "GetObjectAcl", action: directory.ActionDescribe, serve: (*request).getObjectACL, options: anyVersionOptions},
	{objectResource, "PUT", "acl"}:         {name: "PutObjectAcl", action: directory.ActionModify, serve: (*request).putObjectACL, options: publicACLOption | anyVersionOptions | checksumOptions},
	{objectResource, "GET", "tagging"}:     {name: "GetObjectTagging", action: directory.ActionDescribe, serve: (*request).getObjectTagging, options: anyVersionOptions},
	{objectResource, "PUT", "tagging"}:     {name: "PutObjectTagging", action: directory.ActionModify, serve: (*request).putObjectTagging, options: anyVersionOptions | checksumOptions},
	{objectResource, "DELETE", "tagging"}:  {name: "DeleteObjectTagging", action: directory.ActionModify, serve: (*request).deleteObjectTagging, options: anyVersionOptions},
	{objectResource, "POST", "uploads"}:    {name: "CreateMultipartUpload", action: directory.ActionUpload, serve: (*request).createUpload, options: newObjectOptions},
	{objectResource, "PUT", "uploadId"}:    uploadPartOperation,
	{objectResource, "GET", "uploadId"}:    {name: "ListParts", action: directory.ActionUpload, serve: (*request).listParts},
	{objectResource, "POST", "uploadId"}:   {name: "CompleteMultipartUpload", action: directory.ActionUpload, serve: (*request).completeUpload, options: objectWriteOptions | objectSizeOption | checksumOptions},
	{objectResource, "DELETE", "uploadId"}: {name: "AbortMultipartUpload", action: directory.ActionUpload, serve: (*request).abortUpload},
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
	if id, isPresent := r.Query.Lookup("versionId"); kind == objectResource && isPresent && found != preflightOperation && (id != "" || r.operation.action.GetRight() != directory.RightRead) {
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
