package s3

import (
	"cmp"
	"context"
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/s3/payload"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (r *request) getUploadName() multipart.Name {
	return multipart.Name{Bucket: r.bucket, Key: r.key, ID: r.Query.Get("uploadId")}
}

// getUploadChecksum returns the algorithm and type that were chosen when the upload was created, or nil and "".
func getUploadChecksum(upload *multipart.Upload) (algorithm *payload.Algorithm, checksumType string) {
	entry := object.Entry{Attributes: upload.GetAttributes()}
	algorithm, _ = payload.FindAlgorithm(entry.GetAttribute(payload.AlgorithmHeader)) // createUpload has validated it.
	return algorithm, entry.GetAttribute(payload.TypeHeader)
}

func (r *request) createUpload() error {
	attributes, err := parseAttributes(r.Headers)
	if err != nil {
		return err
	}
	algorithm, err := payload.FindAlgorithm(r.Headers.Get(payload.AlgorithmHeader))
	if err != nil {
		return err
	}
	if checksumType := strings.ToUpper(r.Headers.Get(payload.TypeHeader)); algorithm != nil {
		if checksumType, err = algorithm.SelectType(checksumType); err != nil {
			return err
		}
		attributes = append(attributes, object.Attribute{Name: payload.AlgorithmHeader, Value: algorithm.Name},
			object.Attribute{Name: payload.TypeHeader, Value: checksumType})
		r.setHeader(payload.AlgorithmHeader, algorithm.Name)
		r.setHeader(payload.TypeHeader, checksumType)
	} else if checksumType != "" {
		return s3error.New(s3error.InvalidRequest, "%s requires %s", payload.TypeHeader, payload.AlgorithmHeader)
	}
	name, err := r.server.uploads.Create(r.createWaitContext(r.probeClient), r.bucket, r.key, r.addObjectACL(attributes))
	if err != nil {
		return err
	}
	return r.writeDocument(startUploadResult("InitiateMultipartUploadResult", name))
}

// createWaitContext returns the context for a change of an upload's record, which is made only if check finds that the client waits.
func (r *request) createWaitContext(check func() error) context.Context {
	return requester.WithWaitCheck(r.ctx, func(context.Context) error { return check() })
}

// checkAbortDelay fails if the client may have given up its abort and continued the upload.
func (r *request) checkAbortDelay() error {
	if !r.getDelayedArrival().IsZero() {
		return errDelayedRequest
	}
	return nil
}

// checkAbortWaiting is probeClient for an abort, which replaces the upload's parts.
func (r *request) checkAbortWaiting() error {
	if r.mayProbeClient() {
		return r.probeClient()
	}
	versions, err := r.server.uploads.ListPartVersions(r.ctx, r.getUploadName())
	if err != nil {
		return err
	}
	return cmp.Or(r.probeClient(), r.confirmReplacement(versions))
}

func startUploadResult(root string, name multipart.Name) *xmlDocument {
	document := startDocument(root)
	document.addText("Bucket", name.Bucket)
	document.addRequestKey(name.Key)
	document.addText("UploadId", name.ID)
	return document
}

// partTarget is the part that a request uploads or copies.
type partTarget struct {
	upload    *multipart.Upload
	number    int
	algorithm *payload.Algorithm
}

func (r *request) openPartTarget() (target partTarget, err error) {
	if target.number, err = r.parsePartNumber(); err != nil {
		return target, err
	} else if target.number == 0 {
		return target, s3error.New(s3error.InvalidArgument, "missing required parameter partNumber")
	}
	if target.upload, err = r.server.uploads.GetUpload(r.ctx, r.getUploadName()); err == nil {
		target.algorithm, _ = getUploadChecksum(target.upload)
	}
	return target, err
}

func (r *request) storePart(target partTarget, body *payload.Reader) (md5 [16]byte, err error) {
	blob, err := r.receiveBody(body, false)
	if err != nil {
		return md5, err
	}
	part := multipart.Part{Number: target.number, Extent: blob.Entry.Extents[0], MD5: blob.Entry.MD5, Attributes: appendChecksum(nil, body.GetChecksum())}
	err = r.server.uploads.AddPart(r.ctx, target.upload, part, r.getWriteOptions(wire.Condition{}))
	r.releaseIfRefused(&blob, err)
	return part.MD5, err
}

func (r *request) uploadPart() error {
	if err := r.checkBodyFramed(); err != nil {
		return err
	}
	target, err := r.openPartTarget()
	if err != nil {
		return err
	}
	body, err := r.openBody(maxPutSize, target.algorithm)
	if err != nil {
		return err
	}
	md5, err := r.storePart(target, body)
	if err != nil {
		return err
	}
	r.setETag(&object.Entry{MD5: md5})
	if checksum := body.GetChecksum(); checksum.Algorithm != nil {
		r.setHeader(checksum.Algorithm.Header, checksum.Value)
	}
	return nil
}

func (r *request) abortUpload() error {
	if err := r.server.uploads.AbortUnlessResumed(r.createWaitContext(r.checkAbortWaiting), r.getUploadName(), r.checkAbortDelay); err != nil {
		return err
	}
	return r.writeNoContent()
}

// partPage selects up to limit parts with numbers above marker.
type partPage struct{ marker, limit int }

func parsePartPage(fields message.Fields, namePrefix string) (page partPage, err error) {
	markerName, limitName := namePrefix+"part-number-marker", namePrefix+"max-parts"
	if page.marker, err = parseCount(markerName, fields.Get(markerName), 0); err == nil {
		page.limit, err = parseCount(limitName, fields.Get(limitName), maxPageSize)
	}
	page.limit = min(page.limit, maxPageSize)
	return page, err
}

func (p partPage) addBounds(document *xmlDocument, nextMarker int, isTruncated bool) {
	document.addNumber("PartNumberMarker", int64(p.marker))
	document.addNumber("NextPartNumberMarker", int64(nextMarker))
	document.addNumber("MaxParts", int64(p.limit))
	document.addBool("IsTruncated", isTruncated)
}

func (r *request) listParts() error {
	page, err := parsePartPage(r.Query, "")
	if err != nil {
		return err
	}
	upload, err := r.server.uploads.GetUpload(r.ctx, r.getUploadName())
	if err != nil {
		return err
	}
	parts, isTruncated, err := r.server.uploads.ListParts(r.ctx, upload, page.marker, page.limit)
	if err != nil {
		return err
	}
	document, nextMarker := startUploadResult("ListPartsResult", upload.Name), page.marker
	addUploadOwners(document)
	if algorithm, checksumType := getUploadChecksum(upload); algorithm != nil {
		document.addText("ChecksumAlgorithm", algorithm.Name)
		document.addText("ChecksumType", checksumType)
	}
	for _, part := range parts {
		document.openElement("Part")
		document.addNumber("PartNumber", int64(part.Number))
		document.addTime("LastModified", part.ModifiedAt)
		document.addETag(part.MD5, 0)
		document.addNumber("Size", part.Extent.Size)
		document.addChecksumValue(getStoredChecksum(part.Attributes))
		document.closeElement("Part")
		nextMarker = part.Number
	}
	page.addBounds(document, nextMarker, isTruncated)
	return r.writeDocument(document)
}

func addUploadOwners(document *xmlDocument) {
	document.addOwner("Initiator")
	document.addOwner("Owner")
	document.addStorageClass()
}

func (r *request) listUploads() error {
	query, err := r.parseListQuery("max-uploads", "key-marker")
	if err != nil {
		return err
	}
	afterID := r.Query.Get("upload-id-marker")
	names, isTruncated, err := r.server.uploads.ListUploads(r.ctx, r.bucket, multipart.ListOptions{
		Prefix: query.Prefix, Delimiter: query.Delimiter, AfterKey: query.StartAfter, AfterID: afterID, Limit: query.Limit})
	if err != nil {
		return err
	}
	document := query.startDocument("ListMultipartUploadsResult", isTruncated)
	document.addText("Bucket", r.bucket)
	document.addNumber("MaxUploads", int64(query.Limit))
	document.addKey("KeyMarker", query.StartAfter)
	document.addText("UploadIdMarker", afterID)
	if len(names) > 0 {
		document.addKey("NextKeyMarker", names[len(names)-1].Key)
		document.addText("NextUploadIdMarker", names[len(names)-1].ID)
	}
	for _, name := range names {
		if name.ID != "" {
			document.openElement("Upload")
			document.addKey("Key", name.Key)
			document.addText("UploadId", name.ID)
			addUploadOwners(document)
			document.addTime("Initiated", name.GetCreationTime().UnixNano())
			document.closeElement("Upload")
		}
	}
	for _, name := range names {
		if name.ID == "" {
			document.addCommonPrefix(name.Key)
		}
	}
	return r.writeDocument(document)
}
