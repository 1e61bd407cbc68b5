package s3

import (
	"encoding/base64"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	maxPageSize = 1000
	// listedItemSize estimates the XML of one item, without its key.
	listedItemSize = 200
)

// listQuery holds the parameters that all listings of a bucket share.
type listQuery struct {
	dispatch.ListOptions
	isURLEncoded bool
	isVersion1   bool // The request is a ListObjects of version 1.
}

// validateListText also keeps a prefix out of the hidden keys, which are not UTF-8.
func validateListText(name, value string) error {
	if !utf8.ValidString(value) || len(value) > object.MaxKeyLength {
		return s3error.New(s3error.InvalidArgument, "%s is not UTF-8 of at most %d bytes", name, object.MaxKeyLength)
	}
	return nil
}

func (r *request) parseListQuery(limitName, markerName string) (query listQuery, err error) {
	for _, name := range []string{"prefix", "delimiter", markerName} {
		if err := validateListText(name, r.Query.Get(name)); err != nil {
			return query, err
		}
	}
	query.Prefix, query.Delimiter, query.StartAfter = r.Query.Get("prefix"), r.Query.Get("delimiter"), r.Query.Get(markerName)
	encoding := r.Query.Get("encoding-type")
	if query.isURLEncoded = encoding == "url"; encoding != "" && !query.isURLEncoded {
		return query, s3error.New(s3error.InvalidArgument, "encoding-type is %q, expected url", encoding)
	}
	query.Limit, err = parseCount(limitName, r.Query.Get(limitName), maxPageSize)
	query.Limit = min(query.Limit, maxPageSize)
	return query, err
}

// needsURLEncoding reports whether URL decoding would change c, or XML 1.0 cannot carry it.
func needsURLEncoding(c rune) bool {
	return c == '%' || c == '+' || c < ' ' && c != '\t' && c != '\n' && c != '\r' || c == 0xFFFE || c == 0xFFFF
}

func (q *listQuery) startDocument(root string, isTruncated bool) *xmlDocument {
	document := startDocument(root)
	if document.isURLEncoded = q.isURLEncoded; q.isURLEncoded {
		document.addText("EncodingType", "url")
	}
	if q.isURLEncoded && q.isVersion1 && !strings.ContainsFunc(q.Prefix, needsURLEncoding) {
		document.addText("Prefix", q.Prefix) // botocore does not decode this element, and other SDKs do.
	} else {
		document.addKey("Prefix", q.Prefix)
	}
	document.addOptionalKey("Delimiter", q.Delimiter)
	document.addBool("IsTruncated", isTruncated)
	return document
}

// listPage reads one page, and starts its document. nextMarker is "" unless the page is truncated.
func (r *request) listPage(root string, query listQuery) (document *xmlDocument, items []wire.ListItem, nextMarker string, err error) {
	page := new(wire.ListReply)
	if query.Limit == 0 {
		err = r.confirmReadRight()
	} else {
		err = r.runRead(r.bucket, new(r.getAccess()), func() (err error) {
			page, err = r.server.options.Dispatcher.List(r.ctx, r.bucket, query.ListOptions)
			return err
		})
	}
	if err != nil {
		return nil, nil, "", err
	}
	document = query.startDocument(root, page.IsTruncated)
	document.addText("Name", r.bucket)
	document.addNumber("MaxKeys", int64(query.Limit))
	if len(page.Items) > 0 {
		lastKey := page.Items[len(page.Items)-1].Key
		document.text = slices.Grow(document.text, len(page.Items)*(listedItemSize+len(lastKey)))
		if page.IsTruncated {
			nextMarker = lastKey
		}
	}
	return document, page.Items, nextMarker, nil
}

// addItems adds each key, and then the common prefixes.
func addItems(document *xmlDocument, items []wire.ListItem, hasOwner bool) {
	const element = "Contents"
	for index := range items {
		if item := &items[index]; !item.IsPrefix {
			document.openElement(element)
			document.addKey("Key", item.Key)
			document.addTime("LastModified", object.ComputeReportedTime(item.Version, item.ModifiedAt))
			document.addETag(item.MD5, item.PartCount)
			document.addNumber("Size", item.Size)
			if hasOwner {
				document.addOwner("Owner")
			}
			document.addStorageClass()
			document.closeElement(element)
		}
	}
	addCommonPrefixes(document, items)
}

func addCommonPrefixes(document *xmlDocument, items []wire.ListItem) {
	for index := range items {
		if items[index].IsPrefix {
			document.addCommonPrefix(items[index].Key)
		}
	}
}

func (r *request) listObjects() error {
	if r.Query.Get("list-type") == "2" {
		return r.listObjectsV2()
	}
	query, err := r.parseListQuery("max-keys", "marker")
	if err != nil {
		return err
	}
	query.isVersion1 = true
	document, items, nextMarker, err := r.listPage("ListBucketResult", query)
	if err != nil {
		return err
	}
	document.addKey("Marker", query.StartAfter)
	document.addOptionalKey("NextMarker", nextMarker)
	addItems(document, items, true)
	return r.writeDocument(document)
}

func encodeContinuationToken(marker string) string {
	return base64.RawURLEncoding.EncodeToString([]byte(marker))
}

func decodeContinuationToken(token string) (marker string, err error) {
	decoded, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return "", s3error.New(s3error.InvalidArgument, "continuation-token %q was not issued by this service", token)
	}
	return string(decoded), validateListText("the key in continuation-token", string(decoded))
}

func (r *request) listObjectsV2() error {
	query, err := r.parseListQuery("max-keys", "start-after")
	token, hasToken := r.Query.Lookup("continuation-token")
	if err == nil && token != "" {
		query.StartAfter, err = decodeContinuationToken(token)
	}
	if err != nil {
		return err
	}
	document, items, nextMarker, err := r.listPage("ListBucketResult", query)
	if err != nil {
		return err
	}
	document.addNumber("KeyCount", int64(len(items)))
	if hasToken {
		document.addText("ContinuationToken", token)
	}
	document.addOptionalText("NextContinuationToken", encodeContinuationToken(nextMarker))
	document.addOptionalKey("StartAfter", r.Query.Get("start-after"))
	addItems(document, items, r.Query.Get("fetch-owner") == "true")
	return r.writeDocument(document)
}
