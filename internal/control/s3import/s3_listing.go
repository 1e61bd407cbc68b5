package s3import

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

type listDocument struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	EncodingType          string
	IsTruncated           *bool
	NextContinuationToken string
	Contents              []listedElement
	CommonPrefixes        []string `xml:"CommonPrefixes>Prefix"`
}

type listedElement struct {
	Key, ETag, LastModified string
	Size                    int64
}

// ListPage implements Source.
func (s *s3Source) ListPage(ctx context.Context, query ListQuery) (*ListPage, error) {
	if query.Token == "" {
		if mayHaveKeys, err := s.confirmLiteralPrefix(ctx, query.Prefix); err != nil {
			return nil, err
		} else if !mayHaveKeys {
			return new(ListPage), nil
		}
	}
	return s.requestPage(ctx, query, "")
}

// confirmLiteralPrefix returns false if prefix has a segment that a file system would resolve, and the listing of that segment's
// parent lacks it. A listing of prefix itself proves nothing then: for "a//b", SeaweedFS lists the object "a/b" under the key "a//b".
func (s *s3Source) confirmLiteralPrefix(ctx context.Context, prefix string) (mayHaveKeys bool, _ error) {
	var parent string
	for segment := range strings.SplitAfterSeq(prefix, "/") {
		if name := strings.TrimSuffix(segment, "/"); segment == "/" || name == "." || name == ".." {
			return s.hasChild(ctx, parent, parent+segment)
		}
		parent += segment
	}
	return true, nil
}

// hasChild reports whether a key or a common prefix directly below parent starts with childPrefix.
func (s *s3Source) hasChild(ctx context.Context, parent, childPrefix string) (bool, error) {
	for query := (ListQuery{Prefix: parent}); ; {
		page, err := s.requestPage(ctx, query, "/")
		if err != nil {
			return false, err
		}
		isPassed := false
		for _, listed := range page.Objects {
			if strings.HasPrefix(listed.Key, childPrefix) {
				return true, nil
			}
			isPassed = isPassed || listed.Key > childPrefix
		}
		if query.Token = page.NextToken; isPassed || query.Token == "" {
			return false, nil
		}
	}
}

// requestPage sends one ListObjectsV2. With a delimiter, the page also has an element for each common prefix.
func (s *s3Source) requestPage(ctx context.Context, query ListQuery, delimiter string) (*ListPage, error) {
	parameters := url.Values{"list-type": {"2"}, "encoding-type": {"url"}, "prefix": {query.Prefix}}
	if delimiter != "" {
		parameters.Set("delimiter", delimiter)
	}
	if query.Limit > 0 {
		parameters.Set("max-keys", strconv.Itoa(query.Limit))
	}
	if query.Token != "" {
		parameters.Set("continuation-token", query.Token)
	} else if query.StartAfter != "" {
		parameters.Set("start-after", query.StartAfter)
	}
	response, err := s.sendRequest(ctx, http.MethodGet, "", parameters, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var document listDocument
	if err := decodeDocument(response, &document); err != nil {
		return nil, err
	} else if delimiter == "" && len(document.CommonPrefixes) > 0 {
		return nil, errors.New("the source's listing has common prefixes, although the request had no delimiter")
	}
	return document.convertToPage(query)
}

// convertToPage returns an error unless the document can be the answer to query.
func (d *listDocument) convertToPage(query ListQuery) (_ *ListPage, err error) {
	page := new(ListPage)
	if d.IsTruncated == nil && d.NextContinuationToken != "" || d.IsTruncated != nil && *d.IsTruncated {
		if page.NextToken = d.NextContinuationToken; page.NextToken == "" || page.NextToken == query.Token {
			return nil, errors.New("the source's listing is truncated, and has no new continuation token")
		}
	}
	for _, prefix := range d.CommonPrefixes {
		d.Contents = append(d.Contents, listedElement{Key: prefix})
	}
	for _, element := range d.Contents {
		listed := SourceObject{Key: element.Key, Size: element.Size, ETag: trimETag(element.ETag)}
		if d.EncodingType == "url" {
			listed.Key, err = url.QueryUnescape(element.Key)
		}
		if err != nil || listed.Key == "" || !strings.HasPrefix(listed.Key, query.Prefix) {
			return nil, fmt.Errorf("the source's listing has the key %.1024q, expected a valid one with the prefix %q", element.Key, query.Prefix)
		}
		listed.ModifiedAt, _ = time.Parse(time.RFC3339, element.LastModified) // An invalid date counts as none.
		page.Objects = append(page.Objects, listed)
	}
	return page, nil
}
