package s3

import (
	"cmp"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

type operation struct {
	name       string
	right      directory.Right // On the bucket.
	serve      func(*request) error
	isUnsigned bool // The request's head carries no signature.
	isListing  bool // Query parameters select what the response reveals.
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
	createBucketOperation = &operation{name: "CreateBucket", serve: (*request).createBucket}
	preflightOperation    = &operation{name: "Preflight", serve: (*request).servePreflight, isUnsigned: true}
	putObjectOperation    = &operation{name: "PutObject", right: writeRight, serve: (*request).putObject}
	uploadPartOperation   = &operation{name: "UploadPart", right: writeRight, serve: (*request).uploadPart}
)

// copyOperations replace an operation when the request has copySourceHeader.
var copyOperations = map[*operation]*operation{
	putObjectOperation:  {name: "CopyObject", right: writeRight, serve: (*request).copyObject},
	uploadPartOperation: {name: "UploadPartCopy", right: writeRight, serve: (*request).copyPart},
}

var operations = map[routeKey]*operation{
	{serviceResource, "GET", ""}: {name: "ListBuckets", serve: (*request).listBuckets, isListing: true},

	{bucketResource, "PUT", ""}:           createBucketOperation,
	{bucketResource, "HEAD", ""}:          {name: "HeadBucket", right: readRight, serve: (*request).headBucket},
	{bucketResource, "DELETE", ""}:        {name: "DeleteBucket", right: adminRight, serve: (*request).deleteBucket},
	{bucketResource, "GET", ""}:           {name: "ListObjects", right: readRight, serve: (*request).listObjects, isListing: true},
	{bucketResource, "GET", "versions"}:   {name: "ListObjectVersions", right: readRight, serve: (*request).listObjectVersions, isListing: true},
	{bucketResource, "GET", "uploads"}:    {name: "ListMultipartUploads", right: writeRight, serve: (*request).listUploads, isListing: true},
	{bucketResource, "GET", "location"}:   {name: "GetBucketLocation", right: readRight, serve: (*request).getBucketLocation},
	{bucketResource, "GET", "versioning"}: {name: "GetBucketVersioning", right: readRight, serve: (*request).getBucketVersioning},
	{bucketResource, "GET", "acl"}:        {name: "GetBucketAcl", right: adminRight, serve: (*request).getBucketACL},
	{bucketResource, "PUT", "acl"}:        {name: "PutBucketAcl", right: adminRight, serve: (*request).putBucketACL},
	{bucketResource, "GET", "cors"}:       {name: "GetBucketCors", right: adminRight, serve: (*request).getBucketCORS},
	{bucketResource, "PUT", "cors"}:       {name: "PutBucketCors", right: adminRight, serve: (*request).putBucketCORS},
	{bucketResource, "DELETE", "cors"}:    {name: "DeleteBucketCors", right: adminRight, serve: (*request).deleteBucketCORS},
	{bucketResource, "POST", "delete"}:    {name: "DeleteObjects", right: writeRight, serve: (*request).deleteObjects},
	{bucketResource, "POST", ""}:          {name: "PostObject", serve: (*request).postObject, isUnsigned: true},

	{objectResource, "GET", ""}:            {name: "GetObject", right: readRight, serve: (*request).getObject},
	{objectResource, "HEAD", ""}:           {name: "HeadObject", right: readRight, serve: (*request).getObject},
	{objectResource, "PUT", ""}:            putObjectOperation,
	{objectResource, "DELETE", ""}:         {name: "DeleteObject", right: writeRight, serve: (*request).deleteObject},
	{objectResource, "GET", "attributes"}:  {name: "GetObjectAttributes", right: readRight, serve: (*request).getObjectAttributes},
	{objectResource, "GET", "acl"}:         {name: "GetObjectAcl", right: readRight, serve: (*request).getObjectACL},
	{objectResource, "PUT", "acl"}:         {name: "PutObjectAcl", right: writeRight, serve: (*request).putObjectACL},
	{objectResource, "GET", "tagging"}:     {name: "GetObjectTagging", right: readRight, serve: (*request).getObjectTagging},
	{objectResource, "POST", "uploads"}:    {name: "CreateMultipartUpload", right: writeRight, serve: (*request).createUpload},
	{objectResource, "PUT", "uploadId"}:    uploadPartOperation,
	{objectResource, "GET", "uploadId"}:    {name: "ListParts", right: writeRight, serve: (*request).listParts},
	{objectResource, "POST", "uploadId"}:   {name: "CompleteMultipartUpload", right: writeRight, serve: (*request).completeUpload},
	{objectResource, "DELETE", "uploadId"}: {name: "AbortMultipartUpload", right: writeRight, serve: (*request).abortUpload},
}

// subresources are the query parameters that select an operation of S3, supported or not.
var subresources = strings.Fields(`abac accelerate acl analytics attributes cors delete encryption intelligent-tiering
	inventory legal-hold lifecycle location logging metadataConfiguration metadataTable metrics notification object-lock
	ownershipControls policy policyStatus publicAccessBlock renameObject replication requestPayment restore retention select
	session tagging torrent uploadId uploads versioning versions website`)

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
	subresource := r.findSubresource()
	found := operations[routeKey{kind, r.Method, subresource}]
	switch {
	case r.Method == http.MethodOptions && kind != serviceResource:
		found = preflightOperation
	case found == nil && subresource != "":
		return s3error.New(s3error.NotImplemented, "%s with the subresource %q is not supported", r.Method, subresource)
	case found == nil:
		return s3error.New(s3error.MethodNotAllowed, "method %s is not allowed on this resource", r.Method)
	case r.Method == http.MethodPut && (r.Headers.Has(copySourceHeader) || r.Query.Has(copySourceHeader) || r.Query.Has("X-Amz-Copy-Source")):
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
	if kind == objectResource {
		return cmp.Or(validateKey(r.key), validateVersionID(r.Query.Get("versionId")))
	}
	return nil
}

// findSubresource also takes an unknown parameter without a value for a subresource, unless the request only reads.
// Otherwise "DELETE /bucket?newFeature" would delete the bucket.
func (r *request) findSubresource() string {
	isRead := r.Method == http.MethodGet || r.Method == http.MethodHead
	for _, parameter := range r.Query {
		if strings.HasPrefix(parameter.Name, "X-Amz-") || strings.HasPrefix(parameter.Name, "x-") {
			continue
		}
		if slices.Contains(subresources, parameter.Name) || !isRead && parameter.Value == "" && parameter.Name != "partNumber" && parameter.Name != "versionId" {
			return parameter.Name
		}
	}
	return ""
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

// nullVersionID is the only version of an object in an unversioned bucket.
const nullVersionID = "null"

func validateVersionID(id string) error {
	if id != "" && id != nullVersionID {
		return s3error.New(s3error.InvalidArgument, "version ID %q is invalid; buckets are not versioned", id)
	}
	return nil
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
