package s3

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"unsafe"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/s3/payload"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (r *request) readObject(options dispatch.GetOptions) (found *dispatch.Object, err error) {
	if found, err = r.readSelectedVersion(r.bucket, r.key, r.selector, options); err == nil {
		r.observeConfigVersion(found.ConfigVersion)
		r.versionID = r.getReadVersionID(found)
	} else if wire.GetCode(err) == wire.CodeNotFound {
		err = r.explainMissingKey(err)
	}
	return found, err
}

// parsePartNumber returns 0 if the request has no partNumber.
func (r *request) parsePartNumber() (int, error) {
	text, isPresent := r.Query.Lookup("partNumber")
	number, err := parseCount("partNumber", text, 0)
	if isPresent && (err != nil || number < 1 || number > multipart.MaxPartNumber) {
		return 0, s3error.New(s3error.InvalidArgument, "partNumber %q is not an integer from 1 to %d", text, multipart.MaxPartNumber)
	}
	return number, nil
}

// getObject serves GET and HEAD.
func (r *request) getObject() error {
	selected, isPartial := parseRange(r.Headers.Get("range"))
	partNumber, err := r.parsePartNumber()
	if err != nil {
		return err
	} else if partNumber > 0 && isPartial {
		return s3error.New(s3error.InvalidRequest, "a request cannot have both Range and partNumber")
	}
	isHead := r.Method == http.MethodHead
	found, err := r.readObject(dispatch.GetOptions{Range: selected, IsHeadOnly: isHead})
	if err == nil && isPartial && !matchesIfRange(r.Headers.Get("if-range"), &found.Entry, r.getLostWriteBound(&readConditions, found)) {
		selected, isPartial = object.Range{}, false
		found, err = r.readObject(dispatch.GetOptions{IsHeadOnly: isHead})
	}
	if err != nil {
		return err
	}
	entry := &found.Entry
	if isAnswered, err := r.applyReadConditions(found); isAnswered {
		return err
	}

	start, end := selected.Resolve(entry.Size)
	if partNumber > 0 {
		if start, end, err = locatePart(entry, partNumber); err != nil {
			return err
		}
		isPartial = start < end
	} else if isPartial && start == end {
		r.setHeader("Content-Range", fmt.Sprintf("bytes */%d", entry.Size))
		return s3error.New(s3error.InvalidRange, "range %q selects nothing of %d bytes", r.Headers.Get("range"), entry.Size)
	}
	if err := r.checkResponseOverrides(); err != nil {
		return err
	}
	if err := r.setObjectBody(found, start, end); err != nil {
		return err
	}
	if isPartial {
		r.http.SetStatusCode(http.StatusPartialContent)
		r.http.Response.Header.SetContentRange(int(start), int(end-1), int(entry.Size))
	}
	if r.setObjectHeaders(entry, partNumber, isPartial); r.selector == (wire.VersionSelector{}) {
		r.setExpirationHeader(entry)
	}
	return nil
}

// locatePart treats an object that was uploaded whole as one part.
func locatePart(entry *object.Entry, number int) (start, end int64, err error) {
	if entry.PartCount == 0 && number == 1 {
		return 0, entry.Size, nil
	}
	if entry.PartCount == 0 || number > len(entry.Extents) {
		return 0, 0, s3error.New(s3error.InvalidPart, "partNumber is %d, but the object has %d parts", number, max(entry.PartCount, 1))
	}
	for _, extent := range entry.Extents[:number] {
		start, end = end, end+extent.Size
	}
	return start, end, nil
}

// bufferCloser is a user value of a request, which fasthttp closes after it has written the response.
type bufferCloser struct{ buffer rpc.BodyBuffer }

func (c *bufferCloser) Close() error {
	c.buffer.Release()
	return nil
}

func (r *request) setObjectBody(found *dispatch.Object, start, end int64) error {
	switch {
	case r.Method == http.MethodHead:
		r.http.Response.Header.SetContentLength(int(end - start))
	case found.Entry.IsInline():
		if isRetained, err := r.setBufferedBody(found.Body); !isRetained {
			found.Buffer.Release()
			return err
		}
		r.http.SetUserValue("body", &bufferCloser{found.Buffer})
	default:
		if err := r.beginTransfer(false); err != nil {
			return err
		}
		download, err := r.server.transfers.OpenDownload(r.ctx, found, start, end)
		if err != nil {
			return err
		}
		r.entryBytes = int64(len(found.Entry.Extents)) * int64(unsafe.Sizeof(object.Extent{}))
		r.http.SetBodyStream(&responseStream{Download: download, connection: r.connection, timeout: r.server.options.ClientTimeout}, int(end-start))
	}
	return nil
}

const responseOverridePrefix = "response-"

func (r *request) checkResponseOverrides() error {
	for _, parameter := range r.Query {
		if r.caller.Key == nil && strings.HasPrefix(parameter.Name, responseOverridePrefix) {
			return s3error.New(s3error.InvalidRequest, "%s requires a signed request", parameter.Name)
		}
	}
	return nil
}

func (r *request) setObjectHeaders(entry *object.Entry, partNumber int, isPartial bool) {
	r.setETag(entry)
	r.setLastModified(entry)
	r.setHeader("Accept-Ranges", "bytes")
	r.setAttributeHeaders(entry.Attributes)
	for _, parameter := range r.Query {
		if name, isOverride := strings.CutPrefix(parameter.Name, responseOverridePrefix); isOverride && contentHeaders[name] != "" {
			r.setHeader(contentHeaders[name], parameter.Value)
		}
	}
	isPartOfMany := partNumber > 0 && entry.PartCount > 0
	if isPartOfMany {
		r.setHeader("x-amz-mp-parts-count", fmt.Sprint(entry.PartCount))
	}
	if !strings.EqualFold(r.Headers.Get(payload.ModeHeader), "ENABLED") {
		return
	}
	// An SDK compares the checksum with the bytes that it receives, so a range has none.
	if checksum := getStoredChecksum(entry.Attributes); !isPartOfMany && (!isPartial || partNumber > 0) {
		r.setChecksumHeaders(checksum)
	} else if isPartOfMany && checksum.Algorithm != nil {
		r.setChecksumHeaders(getPartChecksum(entry, partNumber-1))
		r.setHeader(payload.TypeHeader, checksum.GetType())
	}
}

// applyReadConditions reports whether a precondition decides the response, which is then err or 304.
func (r *request) applyReadConditions(found *dispatch.Object) (isAnswered bool, err error) {
	isNotModified, err := readConditions.evaluateConditions(r.Headers, &found.Entry, r.getLostWriteBound(&readConditions, found))
	if isNotModified {
		r.writeNotModified(&found.Entry)
	}
	return isNotModified || err != nil, err
}

func (r *request) writeNotModified(entry *object.Entry) {
	r.http.SetStatusCode(http.StatusNotModified)
	r.setETag(entry)
	r.setLastModified(entry)
	for _, name := range []string{"cache-control", "expires"} {
		if value := entry.GetAttribute(name); value != "" {
			r.setHeader(contentHeaders[name], value)
		}
	}
}

func (r *request) getObjectAttributes() error {
	requested := strings.FieldsFunc(r.Headers.Get(objectAttributesHeader), func(c rune) bool { return c == ',' || c == ' ' })
	if len(requested) == 0 {
		return s3error.New(s3error.InvalidRequest, "missing required header x-amz-object-attributes")
	}
	found, err := r.readObject(dispatch.GetOptions{IsHeadOnly: true})
	if err != nil {
		return err
	}
	entry, document := &found.Entry, startDocument("GetObjectAttributesResponse")
	if isAnswered, err := r.applyReadConditions(found); isAnswered {
		return err
	}
	slices.Sort(requested)
	for _, name := range slices.Compact(requested) {
		switch name {
		case "ETag":
			document.addText(name, entry.GetETag())
		case "ObjectSize":
			document.addNumber(name, entry.Size)
		case "StorageClass":
			document.addStorageClass()
		case "Checksum":
			if checksum := getStoredChecksum(entry.Attributes); checksum.Algorithm != nil {
				document.openElement(name)
				document.addChecksum(checksum)
				document.closeElement(name)
			}
		case "ObjectParts":
			if err := r.addObjectParts(document, entry); err != nil {
				return err
			}
		default:
			return s3error.New(s3error.InvalidArgument, "object attribute %q does not exist", name)
		}
	}
	r.setLastModified(entry)
	return r.writeDocument(document)
}

func (r *request) addObjectParts(document *xmlDocument, entry *object.Entry) error {
	page, err := parsePartPage(r.Headers, "x-amz-")
	if err != nil || entry.PartCount == 0 {
		return err
	}
	end := min(page.marker+page.limit, len(entry.Extents))
	document.openElement("ObjectParts")
	document.addNumber("PartsCount", int64(entry.PartCount))
	page.addBounds(document, end, end < len(entry.Extents))
	for index := page.marker; index < end; index++ {
		document.openElement("Part")
		document.addNumber("PartNumber", int64(index+1))
		document.addNumber("Size", entry.Extents[index].Size)
		document.addChecksumValue(getPartChecksum(entry, index))
		document.closeElement("Part")
	}
	document.closeElement("ObjectParts")
	return nil
}
