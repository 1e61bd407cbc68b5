package s3import

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// startSource returns the bucket "clips" of a store with handler.
func startSource(t *testing.T, options adminapi.ImportSource, handler http.HandlerFunc) Source {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	options.Endpoint, options.Bucket, options.Region, options.AccessKey, options.SecretKey = server.URL, "clips", "eu-west-1", "access", "secret"
	source, err := NewS3Connector(1)(&options)
	require.NoError(t, err)
	return source
}

// listedBody is the object that serveObject sends.
var listedBody = SourceObject{Key: "key", Size: 4, ETag: "etag"}

func serveObject(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("ETag", `"etag"`)
	http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader("body"))
}

func newFixedHandler(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body) // A HEAD has no body.
	}
}

func formatListing(elements string, keys ...string) string {
	for _, key := range keys {
		elements += "<Contents><Key>" + url.QueryEscape(key) + "</Key><Size>4</Size></Contents>"
	}
	return "<ListBucketResult><EncodingType>url</EncodingType>" + elements + "</ListBucketResult>"
}

func TestSourceKeepsHeadersVerbatim(t *testing.T) {
	for _, expires := range []string{"0", "-1", "Mon, 04 Jan 2027 10:00:00 GMT"} {
		expected := []object.Attribute{{Name: "content-type", Value: "text/plain"}, {Name: "expires", Value: expires}, {Name: "x-amz-meta-title", Value: "=?UTF-8?B?w6k=?="}}
		source := startSource(t, adminapi.ImportSource{}, func(writer http.ResponseWriter, request *http.Request) {
			for _, attribute := range expected {
				writer.Header().Set(attribute.Name, attribute.Value)
			}
			serveObject(writer, request)
		})
		described, err := source.DescribeObject(t.Context(), listedBody)
		require.NoError(t, err)
		require.Equal(t, expected, described.Attributes)
		body, err := source.OpenObject(t.Context(), described, 0)
		require.NoError(t, err)
		content, err := io.ReadAll(body)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		require.Equal(t, "body", string(content))
	}
}

func TestSourceReadsKeyOfWhitespace(t *testing.T) {
	source := startSource(t, adminapi.ImportSource{}, func(writer http.ResponseWriter, request *http.Request) {
		signedAt, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
		assert.NoError(t, err)
		expected := request.Clone(request.Context())
		expected.Header.Del("Authorization")
		assert.NoError(t, v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }).SignHTTP(request.Context(),
			aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}, expected, request.Header.Get("X-Amz-Content-Sha256"), "s3", "eu-west-1", signedAt))
		assert.Equal(t, strings.ReplaceAll(expected.Header.Get("Authorization"), " ", ""), strings.ReplaceAll(request.Header.Get("Authorization"), " ", ""))
		writer.Header().Set("ETag", `"etag"`)
		http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader(request.URL.Path))
	})
	for _, key := range []string{" ", "\t\n", "\u00a0\u3000", strings.Repeat(" ", 1024), "_", " _", "a/../b//c", "a b+%20?#ü"} {
		described, err := source.DescribeObject(t.Context(), SourceObject{Key: key, Size: int64(len("/clips/" + key))})
		require.NoError(t, err)
		require.Equal(t, key, described.Key)
		_, err = source.GetPartSize(t.Context(), described, 1)
		require.NoError(t, err)
		body, err := source.OpenObject(t.Context(), described, 1)
		require.NoError(t, err)
		path, err := io.ReadAll(body)
		require.NoError(t, errors.Join(err, body.Close()))
		require.Equal(t, "clips/"+key, string(path))
	}
}

func TestOnlyValidListingProvesKeyAbsent(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"404 of a proxy":          newFixedHandler(http.StatusNotFound, "404 page not found"),
		"maintenance page":        newFixedHandler(http.StatusOK, "<html><body>Back soon.</body></html>"),
		"error with status 200":   newFixedHandler(http.StatusOK, "<Error><Code>InternalError</Code></Error>"),
		"empty body":              newFixedHandler(http.StatusOK, ""),
		"incomplete document":     newFixedHandler(http.StatusOK, "<ListBucketResult><IsTruncated>false</IsTruncated>"),
		"truncated without token": newFixedHandler(http.StatusOK, formatListing("<IsTruncated>true</IsTruncated>")),
		"repeated token":          newFixedHandler(http.StatusOK, formatListing("<IsTruncated>true</IsTruncated><NextContinuationToken>1</NextContinuationToken>")),
		"other prefix":            newFixedHandler(http.StatusOK, formatListing("", "other")),
		"common prefix":           newFixedHandler(http.StatusOK, formatListing("<CommonPrefixes><Prefix>key/</Prefix></CommonPrefixes>")),
	} {
		_, err := findObject(t.Context(), startSource(t, adminapi.ImportSource{}, handler), "key")
		require.Error(t, err, name)
	}
}

func TestFindObjectNeedsExactKey(t *testing.T) {
	const emptyPage = "<IsTruncated>true</IsTruncated><NextContinuationToken>1</NextContinuationToken>"
	// By prefix, delimiter and token. The store resolves "a//b" and "/clip" as SeaweedFS does, and really has "literal/../b".
	pages := map[[3]string]string{
		{"clip"}: formatListing("", "clip", "clips"), {"cli"}: formatListing(emptyPage, "clip"),
		{"late"}: formatListing(emptyPage), {"late", "", "1"}: formatListing("", "late"),
		{"a//b"}: formatListing("", "a//b"), {"a/", "/"}: formatListing("", "a/b"),
		{"/clip"}: formatListing("", "clip"), {"", "/"}: formatListing(emptyPage, "clip"),
		{"literal/", "/"}:      formatListing(emptyPage, "literal/-"),
		{"literal/", "/", "1"}: formatListing("<CommonPrefixes><Prefix>literal/../</Prefix></CommonPrefixes>"),
		{"literal/../b"}:       formatListing("", "literal/../b"),
	}
	source := startSource(t, adminapi.ImportSource{}, func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		newFixedHandler(http.StatusOK, pages[[3]string{query.Get("prefix"), query.Get("delimiter"), query.Get("continuation-token")}])(writer, request)
	})
	for key, expected := range map[string]bool{"clip": true, "late": true, "literal/../b": true, "cli": false, "a//b": false, "/clip": false, "a/../clip": false, "./clip": false} {
		listed, err := findObject(t.Context(), source, key)
		require.NoError(t, err, key)
		require.Equal(t, expected, listed != nil, key)
	}
}

func TestDescribedObjectMustBeListedObject(t *testing.T) {
	source := startSource(t, adminapi.ImportSource{}, serveObject)
	for _, listed := range []SourceObject{{Key: "key", Size: 5}, {Key: "key", Size: 4, ETag: "other"}} {
		_, err := source.DescribeObject(t.Context(), listed)
		require.ErrorContains(t, err, "but lists")
	}
}

func TestListingSuppliesMissingDate(t *testing.T) {
	source := startSource(t, adminapi.ImportSource{ShouldSkipTags: true}, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Last-Modified", "Thu, 01 Jan 1970 00:00:00 GMT")
		writer.Header().Set("Content-Length", "0")
	})
	expected := time.Unix(1e9, 0)
	described, err := source.DescribeObject(t.Context(), SourceObject{Key: "key", ModifiedAt: expected})
	require.NoError(t, err)
	require.Equal(t, expected, described.ModifiedAt)
}

func TestSourceReadsTagsOrFails(t *testing.T) {
	tagged := newFixedHandler(http.StatusOK, "<Tagging><TagSet><Tag><Key>title</Key><Value>Café</Value></Tag></TagSet></Tagging>")
	denied := newFixedHandler(http.StatusForbidden, "<Error><Code>AccessDenied</Code></Error>")
	unsupported := newFixedHandler(http.StatusNotImplemented, "")
	encoded, err := object.EncodeTags(map[string]string{"title": "Café"})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		handler                            http.HandlerFunc
		count, expectedTags, expectedError string
		shouldSkip                         bool
	}{
		"no count":            {handler: tagged, expectedTags: encoded},
		"count":               {handler: tagged, count: "1", expectedTags: encoded},
		"other count":         {handler: tagged, count: "2", expectedError: "expected 2"},
		"denied":              {handler: denied, expectedError: "s3:GetObjectTagging"},
		"skipped":             {handler: denied, shouldSkip: true},
		"unsupported":         {handler: unsupported},
		"unsupported, tagged": {handler: unsupported, count: "1", expectedError: "expected 1"},
		"ignored parameter":   {handler: serveObject},
		"maintenance page":    {handler: newFixedHandler(http.StatusOK, "<html></html>"), expectedError: "no valid document"},
	} {
		source := startSource(t, adminapi.ImportSource{ShouldSkipTags: test.shouldSkip}, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("tagging") {
				test.handler(writer, request)
				return
			} else if test.count != "" {
				writer.Header().Set("x-amz-tagging-count", test.count)
			}
			serveObject(writer, request)
		})
		described, err := source.DescribeObject(t.Context(), listedBody)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, test.expectedTags, (&object.Entry{Attributes: described.Attributes}).GetAttribute(object.TagsAttribute), name)
	}
}

// The first response breaks after "bo". Each one is chunked, so it has no Content-Length.
func TestResumedBodyIsRightOrFails(t *testing.T) {
	for name, test := range map[string]struct {
		status                            int
		contentRange, body, expectedError string
	}{
		"range":          {status: http.StatusPartialContent, contentRange: "bytes 2-3/4", body: "dy"},
		"ignored range":  {status: http.StatusOK, body: "body"},
		"other range":    {status: http.StatusPartialContent, contentRange: "bytes 0-1/4", body: "bo", expectedError: "has sent the range"},
		"unnamed range":  {status: http.StatusPartialContent, body: "bo", expectedError: "has sent the range"},
		"excessive body": {status: http.StatusPartialContent, contentRange: "bytes 2-3/4", body: "body", expectedError: "more than the object's 4 bytes"},
	} {
		source := startSource(t, adminapi.ImportSource{}, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("ETag", `"etag"`)
			writer.Header().Set("Transfer-Encoding", "chunked")
			if request.Header.Get("Range") == "" {
				newFixedHandler(http.StatusOK, "bo")(writer, request)
				return
			}
			writer.Header().Set("Content-Range", test.contentRange)
			newFixedHandler(test.status, test.body)(writer, request)
		})
		reader := &bodyReader{ctx: t.Context(), source: source, described: &listedBody}
		body, err := io.ReadAll(io.LimitReader(reader, listedBody.Size))
		if reader.closeBody(); test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, "body", string(body), name)
	}
}

func TestOnlyStoreCanWaiveChecksum(t *testing.T) {
	const digits = "0123456789abcdef0123456789abcdef"
	abortAtLastPart := func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("partNumber") == "2" {
			panic(http.ErrAbortHandler)
		}
		writer.Header().Set("ETag", digits+"-2")
		writer.Header().Set("Content-Length", "4")
	}
	for name, test := range map[string]struct {
		etag       string
		handler    http.HandlerFunc
		isSizeOnly bool
		isError    bool
	}{
		"ETag of zeros":    {etag: strings.Repeat("0", 32) + "-1", handler: http.NotFound},
		"declared opaque":  {etag: digits, isSizeOnly: true},
		"unknown part":     {handler: newFixedHandler(http.StatusBadRequest, "<Error><Code>InvalidPart</Code></Error>")},
		"empty last part":  {handler: abortAtLastPart},
		"expired token":    {handler: newFixedHandler(http.StatusBadRequest, "<Error><Code>ExpiredToken</Code></Error>"), isError: true},
		"400 of a proxy":   {handler: newFixedHandler(http.StatusBadRequest, "Bad Request"), isError: true},
		"maintenance page": {handler: newFixedHandler(http.StatusOK, "<html></html>"), isError: true},
	} {
		source := startSource(t, adminapi.ImportSource{IsSizeOnly: test.isSizeOnly, ShouldSkipTags: true}, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("partNumber") {
				test.handler(writer, request)
				return
			}
			writer.Header().Set("ETag", cmp.Or(test.etag, digits+"-2"))
			writer.Header().Set("Content-Length", "4")
		})
		described, err := source.DescribeObject(t.Context(), SourceObject{Key: "key", Size: 4})
		require.NoError(t, err, name)
		expectedMD5, _, err := (&copier{source: source}).describeChecksum(t.Context(), described)
		require.Equal(t, test.isError, err != nil, "%s: %v", name, err)
		require.Nil(t, expectedMD5, name)
	}
}
