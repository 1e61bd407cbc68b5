package s3import

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// contentHeaders are those that an object keeps, besides its user metadata.
var contentHeaders = []string{"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}

// unknownPartCodes are the errors with which a store refuses the number of a part.
var unknownPartCodes = []string{"InvalidArgument", "InvalidPart", "InvalidPartNumber", "InvalidRange", "InvalidRequest", "NotImplemented"}

func trimETag(etag string) string { return strings.Trim(etag, `"`) }

func getETag(response *http.Response) string { return trimETag(response.Header.Get("ETag")) }

// DescribeObject implements Source.
func (s *s3Source) DescribeObject(ctx context.Context, listed SourceObject) (*SourceObject, error) {
	response, err := s.sendRequest(ctx, http.MethodHead, listed.Key, nil, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	headers := response.Header
	described := &SourceObject{Key: listed.Key, Size: response.ContentLength, ETag: getETag(response), ModifiedAt: listed.ModifiedAt,
		IsETagOpaque: s.options.IsSizeOnly || strings.HasPrefix(headers.Get("x-amz-server-side-encryption"), "aws:kms")}
	if described.Size != listed.Size || listed.ETag != "" && described.ETag != listed.ETag && !s.options.IsSizeOnly {
		return nil, fmt.Errorf("the source describes %d bytes with ETag %s, but lists %d with ETag %s", described.Size, described.ETag, listed.Size, listed.ETag)
	}
	if modifiedAt, err := http.ParseTime(headers.Get("Last-Modified")); err == nil && modifiedAt.Unix() > 0 {
		described.ModifiedAt = modifiedAt
	}
	for _, header := range slices.Sorted(maps.Keys(headers)) {
		if name := strings.ToLower(header); strings.HasPrefix(name, "x-amz-meta-") || slices.Contains(contentHeaders, name) {
			described.Attributes = append(described.Attributes, object.Attribute{Name: name, Value: strings.Join(headers[header], ",")})
		}
	}
	// An absent count proves nothing. Some stores never send it, and Amazon S3 only to a key that may read tags.
	reportedCount := headers.Get("x-amz-tagging-count")
	if s.options.ShouldSkipTags || reportedCount == "0" {
		return described, nil
	}
	var encoded string
	tags, err := s.fetchTags(ctx, described)
	if err == nil && reportedCount != "" && reportedCount != strconv.Itoa(len(tags)) {
		err = fmt.Errorf("the source has sent %d tags, expected %s", len(tags), reportedCount)
	} else if err == nil {
		encoded, err = object.EncodeTags(tags)
	}
	if err != nil {
		return nil, fmt.Errorf("read the tags, which needs the right s3:GetObjectTagging or the flag --skip-tags: %w", err)
	} else if len(tags) > 0 {
		described.Attributes = object.SetAttribute(described.Attributes, object.TagsAttribute, encoded)
	}
	return described, nil
}

// fetchTags returns no tags if the store does not implement them.
func (s *s3Source) fetchTags(ctx context.Context, described *SourceObject) (map[string]string, error) {
	response, err := s.sendRequest(ctx, http.MethodGet, described.Key, url.Values{"tagging": {""}}, nil)
	if failure, isResponse := errors.AsType[*responseError](err); isResponse &&
		(failure.status == http.StatusNotImplemented || failure.Code == "NotImplemented" || failure.Code == "NoSuchTagSet") {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if described.ETag != "" && getETag(response) == described.ETag && response.ContentLength == described.Size {
		return nil, nil // The store has ignored the parameter, and sends the object.
	}
	var document struct {
		XMLName xml.Name                      `xml:"Tagging"`
		Tags    []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	if err := decodeDocument(response, &document); err != nil {
		return nil, err
	}
	tags := make(map[string]string, len(document.Tags))
	for _, tag := range document.Tags {
		tags[tag.Key] = tag.Value
	}
	return tags, nil
}

// GetPartSize implements Source.
func (s *s3Source) GetPartSize(ctx context.Context, described *SourceObject, partNumber int) (int64, error) {
	size, err := s.requestPartSize(ctx, http.MethodHead, described, partNumber)
	if err != nil || size == described.Size { // Only a GET has an error document, and SeaweedFS heeds the part's number only in a GET.
		size, err = s.requestPartSize(ctx, http.MethodGet, described, partNumber)
	}
	if failure, isResponse := errors.AsType[*responseError](err); isResponse &&
		(failure.status == http.StatusNotImplemented || slices.Contains(unknownPartCodes, failure.Code)) {
		return 0, nil
	}
	return size, err
}

func (s *s3Source) requestPartSize(ctx context.Context, method string, described *SourceObject, partNumber int) (int64, error) {
	response, err := s.sendRequest(ctx, method, described.Key, url.Values{"partNumber": {strconv.Itoa(partNumber)}}, nil)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	// A store may send the part's own ETag. The range then names the object's size.
	if getETag(response) != described.ETag && !strings.HasSuffix(response.Header.Get("Content-Range"), fmt.Sprint("/", described.Size)) {
		return 0, fmt.Errorf("the source has sent part %d with ETag %s, expected %s", partNumber, getETag(response), described.ETag)
	}
	return max(response.ContentLength, 0), nil
}

// OpenObject implements Source.
func (s *s3Source) OpenObject(ctx context.Context, described *SourceObject, offset int64) (io.ReadCloser, error) {
	header := http.Header{}
	if offset > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	response, err := s.sendRequest(ctx, http.MethodGet, described.Key, nil, header)
	if err != nil {
		return nil, err
	} else if err := seekBody(response, described, offset); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response.Body, nil
}

// seekBody returns nil if the next byte of response is that of the described object at offset.
func seekBody(response *http.Response, described *SourceObject, offset int64) error {
	var start int64 // A proxy may ignore the range, and send the whole object with status 200.
	if contentRange := response.Header.Get("Content-Range"); contentRange != "" || response.StatusCode == http.StatusPartialContent {
		if expected := fmt.Sprintf("bytes %d-%d/%d", offset, described.Size-1, described.Size); contentRange != expected {
			return fmt.Errorf("the source has sent the range %q, expected %q", contentRange, expected)
		}
		start = offset
	}
	if size := response.ContentLength; getETag(response) != described.ETag || size >= 0 && size != described.Size-start {
		return fmt.Errorf("the source has sent %d bytes with ETag %s, expected %d with ETag %s", size, getETag(response), described.Size-start, described.ETag)
	}
	_, err := io.CopyN(io.Discard, response.Body, offset-start)
	return err
}
