package console

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"mime"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// previewKind is the tag of the element that shows an object, or "" if it has no preview.
type previewKind string

// mediaKinds lists the types that cannot hold a script. SVG can.
var mediaKinds = map[string]previewKind{
	"image/avif": "img", "image/gif": "img", "image/jpeg": "img", "image/png": "img", "image/webp": "img",
	"video/mp4": "video", "video/quicktime": "video", "video/webm": "video",
	"audio/mp4": "audio", "audio/mpeg": "audio", "audio/ogg": "audio", "audio/wav": "audio",
}

// selectContentType returns the type with which entry is served. It is never one that a browser would run.
func selectContentType(entry *object.Entry) (contentType string, kind previewKind) {
	mediaType, _, _ := mime.ParseMediaType(entry.GetAttribute("content-type")) // A malformed type has no preview.
	if kind = mediaKinds[mediaType]; kind != "" {
		return mediaType, kind
	} else if strings.HasPrefix(mediaType, "text/") || strings.HasSuffix(mediaType, "json") || strings.HasSuffix(mediaType, "xml") {
		kind = "pre"
	}
	return "application/octet-stream", kind
}

// computeTicket returns what lets a link or a media element, which cannot send the session's header, read the object called name
// for as long as the session of token lasts. It does not reveal token.
func computeTicket(token string, name url.Values) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte(name.Encode()))
	return hex.EncodeToString(mac.Sum(nil))
}

func formatDownloadURL(token string, name url.Values) string {
	return "api/download?" + name.Encode() + "&ticket=" + computeTicket(token, name)
}

// serveDownload sends an object, or the range that a media element asks for.
func (c *Console) serveDownload(w http.ResponseWriter, r *http.Request) {
	name := selectObjectName(r)
	_, err := c.checkSession(func(token string) bool { return isSecretEqual(computeTicket(token, name), r.FormValue("ticket")) })
	var found *dispatch.Object
	if err == nil {
		found, err = c.getObject(r.Context(), name, dispatch.GetOptions{})
	}
	if err != nil {
		writeReply(w, nil, err)
		return
	}
	contentType, _ := selectContentType(&found.Entry)
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": path.Base(found.Entry.Key)}))
	w.Header().Set("Content-Security-Policy", "default-src 'none'; sandbox")
	w.Header().Set("ETag", `"`+found.Entry.GetETag()+`"`)
	var body io.ReadSeeker = bytes.NewReader(found.Body)
	if !found.Entry.IsInline() {
		chunks := &chunkedBody{ctx: r.Context(), objects: c.options.Objects, found: found, controller: http.NewResponseController(w)}
		defer chunks.closeReader()
		body = io.NewSectionReader(chunks, 0, found.Entry.Size)
	}
	if strings.Contains(r.Header.Get("Range"), ",") { // ServeContent would read several ranges on a goroutine that outlives it.
		r.Header.Del("Range")
	}
	http.ServeContent(w, r, "", time.Time{}, body)
}

// chunkedBody is an io.ReaderAt for one goroutine. Adjacent reads share one reader, and so its read-ahead.
type chunkedBody struct {
	ctx        context.Context
	objects    Objects
	found      *dispatch.Object
	controller *http.ResponseController

	reader io.ReadCloser
	offset int64 // Of the next byte of reader.
}

// ReadAt also extends the write deadline, so that this bounds a stall and not the whole download.
func (b *chunkedBody) ReadAt(buffer []byte, offset int64) (int, error) {
	if b.reader == nil || offset != b.offset {
		b.closeReader()
		b.reader = b.objects.OpenBody(b.ctx, b.found, object.Range{Offset: offset})
	}
	count, err := io.ReadFull(b.reader, buffer)
	b.offset = offset + int64(count)
	_ = b.controller.SetWriteDeadline(time.Now().Add(replyTimeout)) // If the connection has failed, so does the next write.
	return count, err
}

func (b *chunkedBody) closeReader() {
	if b.reader != nil {
		b.reader.Close()
	}
}
