package s3

import (
	"encoding/xml"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

func TestParseRange(t *testing.T) {
	for header, expected := range map[string][2]int64{"bytes=0-0": {0, 1}, "bytes=10-": {10, 100}, "bytes=-10": {90, 100}, "bytes=-500": {0, 100},
		"bytes=90-99999999999999999999": {90, 100}, "bytes=100-": {100, 100}, "bytes=-0": {100, 100}} {
		selected, isValid := parseRange(header)
		start, end := selected.Resolve(100)
		require.True(t, isValid, header)
		require.Equal(t, expected, [2]int64{start, end}, header)
	}
	for _, header := range []string{"", "bytes=-", "bytes=5-4", "bytes=0-1,3-4", "items=0-1", "bytes=+1-2", "bytes=--1"} {
		_, isValid := parseRange(header)
		require.False(t, isValid, header)
	}
}

func FuzzParseRange(f *testing.F) {
	f.Add("bytes=1-2", uint32(10))
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		selected, _ := parseRange(header)
		start, end := selected.Resolve(int64(size))
		require.True(t, 0 <= start && start <= end && end <= int64(size))
	})
}

func routeRequest(server *Server, method, target, headers string) (*request, error) {
	r := &request{server: server}
	if err := r.Parse(method, []byte(target), []byte(headers)); err != nil {
		return nil, err
	}
	return r, r.selectRoute()
}

func TestRoute(t *testing.T) {
	server := NewServer(Options{Domains: []string{"example.com", "S3.example.com"}, IsBehindProxy: true})
	for _, test := range [][4]string{
		{"GET", "/", "Host: s3.example.com", "ListBuckets  "},
		{"GET", "/a//../b", "Host: my.clips.s3.example.com:443", "GetObject my.clips a//../b"},
		{"GET", "/a?cacheBuster", "Host: 10.0.0.1\nX-Forwarded-Host: clips.example.com", "GetObject clips a"},
		{"PUT", "/clips/a?partNumber=1&uploadId=2", "Host: [::1]:80\nX-Amz-Copy-Source: b/c", "UploadPartCopy clips a"},
		{"PUT", "/clips/", "Host: localhost", "CreateBucket clips "},
	} {
		r, err := routeRequest(server, test[0], test[1], test[2])
		require.NoError(t, err)
		require.Equal(t, test[3], r.operation.name+" "+r.bucket+" "+r.key)
	}
	for target, expected := range map[string]s3error.Code{"/clips?futureFeature": s3error.NotImplemented, "/clips?website": s3error.NotImplemented,
		"/_system/a": s3error.NoSuchBucket, "/clips/%FFu/a": s3error.InvalidURI, "/clips/a?versionId=1": s3error.InvalidArgument,
		"/clips/" + strings.Repeat("k", 1025): s3error.KeyTooLong, "/": s3error.MethodNotAllowed} {
		_, err := routeRequest(server, "DELETE", target, "Host: localhost")
		require.Equal(t, expected, s3error.GetCode(err), target)
	}
}

func FuzzRequestNeverReachesHiddenEntries(f *testing.F) {
	server := NewServer(Options{})
	f.Add("GET", "/clips/%FFu?prefix=%FF", "Host: a.localhost\nX-Amz-Copy-Source: _system/%FF")
	f.Add("PUT", "/clips/a?prefix=b", "Host: localhost\nX-Amz-Copy-Source: /clips/c?versionId=null")
	f.Fuzz(func(t *testing.T, method, target, headers string) {
		r, err := routeRequest(server, method, target, headers)
		if err != nil {
			return
		}
		require.False(t, r.bucket == routing.SystemBucketName || object.IsHiddenKey(r.key))
		if query, err := r.parseListQuery("max-keys", "marker"); err == nil {
			require.False(t, object.IsHiddenKey(query.Prefix))
		}
		if bucket, key, _, err := parseCopySource(r.Headers.Get(copySourceHeader)); err == nil {
			require.False(t, bucket == routing.SystemBucketName || object.IsHiddenKey(key))
		}
	})
}

func FuzzReadForm(f *testing.F) {
	const field = "--b\r\nContent-Disposition: form-data; name="
	f.Add(field + "Key\r\n\r\nk\r\n" + field + "file; filename=a\r\n\r\ndata\r\n--b--\r\n")
	f.Add(field + "file\r\n\r\ntruncated")
	f.Add(field + "key\r\n\r\n" + strings.Repeat("k", maxFormFieldBytes))
	f.Fuzz(func(t *testing.T, body string) {
		_, file, err := readForm("multipart/form-data; boundary=b", strings.NewReader(body))
		var data []byte
		if err == nil {
			data, err = io.ReadAll(file)
		}
		if err != nil {
			require.NotZero(t, s3error.GetCode(err))
		} else {
			require.Contains(t, body, string(data))
			require.GreaterOrEqual(t, strings.Count(body, "--b"), 2, "the file has no closing boundary")
		}
	})
}

func FuzzXML(f *testing.F) {
	f.Add(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"d41d8cd98f00b204e9800998ecf8427e"</ETag></Part></CompleteMultipartUpload>`)
	f.Add("<Delete><Object><Key>a&amp;&lt;]]&gt;&#13;\n é</Key></Object></Delete>")
	f.Fuzz(func(t *testing.T, text string) {
		var completed completeDocument
		if parseXML([]byte(text), &completed) == nil {
			references, err := (&completion{parts: completed.Parts}).listReferences()
			require.True(t, err != nil || len(references) == len(completed.Parts))
		}
		var deleted deleteDocument
		if parseXML([]byte(text), &deleted) != nil {
			return
		}
		for _, target := range deleted.Objects {
			document := startDocument("Deleted")
			document.addText("Key", target.Key)
			var echoed deleteTarget
			require.NoError(t, xml.Unmarshal(document.finishDocument(), &echoed))
			require.Equal(t, target.Key, echoed.Key)
		}
	})
}

func TestIfRangeMatchesOnlyOneStrongETag(t *testing.T) {
	entry := new(object.Entry)
	eTag := quoteETag(entry.GetETag())
	for validator, expected := range map[string]bool{"": true, eTag: true, "W/" + eTag: false, "*": false, `"other", ` + eTag: false} {
		require.Equal(t, expected, matchesIfRange(validator, entry, 0), validator)
	}
}

func TestAmbiguousDateDoesNotValidateCachedContent(t *testing.T) {
	writtenAt := time.Date(2030, 1, 1, 0, 0, 0, 500_000_000, time.UTC)
	for _, test := range []struct {
		previousAge, dateOffset     time.Duration
		isNotModified, appliesRange bool
	}{
		{time.Second, -time.Second, false, false},
		{time.Second, 0, true, true},
		{time.Millisecond, 0, false, false},
		{time.Millisecond, time.Second, true, false},
	} {
		entry := &object.Entry{ModifiedAt: object.EncodeModifiedAt(writtenAt.UnixNano(), writtenAt.Add(-test.previousAge).UnixNano())}
		date := writtenAt.Add(test.dateOffset).Format(http.TimeFormat)
		isNotModified, err := readConditions.evaluateConditions(message.Fields{{Name: "if-modified-since", Value: date}}, entry, 0)
		require.NoError(t, err)
		require.Equal(t, test.isNotModified, isNotModified, test)
		require.Equal(t, test.appliesRange, matchesIfRange(date, entry, 0), test)
	}
}
