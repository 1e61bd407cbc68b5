package s3

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/url"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/payload"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/s3/transfer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// parseCopySource parses "[/]bucket/key[?versionId=ID]", which is form-encoded: as in Amazon S3, "+" is a space.
func parseCopySource(header string) (bucket, key string, selector wire.VersionSelector, err error) {
	escapedPath, versionID, hasVersionID := strings.Cut(header, "?versionId=")
	path, err := url.QueryUnescape(escapedPath)
	bucket, key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || key == "" || hasVersionID && versionID == "" {
		return "", "", selector, s3error.New(s3error.InvalidArgument, "%s %q is not a URL-encoded bucket/key", copySourceHeader, header)
	}
	if err := routing.ValidateBucketName(bucket); err != nil {
		return "", "", selector, s3error.New(s3error.NoSuchBucket, "%v", err)
	}
	selector, err = parseVersionID(key, versionID)
	return bucket, key, selector, cmp.Or(validateKey(key), err)
}

// readCopySource returns the source object, with the selected range of an inline body.
func (r *request) readCopySource(selected object.Range) (*dispatch.Object, error) {
	bucket, key, selector, err := parseCopySource(r.Headers.Get(copySourceHeader))
	if err = cmp.Or(err, copyConditions.validateDates(r.Headers)); err != nil {
		return nil, err
	}
	if _, err := r.authorizeClient(bucket, directory.Access{Action: directory.ActionGet, Key: key}); err != nil {
		return nil, err
	}
	source, err := r.readSelectedVersion(bucket, key, selector, dispatch.GetOptions{Range: selected})
	if _, isMarker := errors.AsType[markerError](err); isMarker {
		return nil, s3error.New(s3error.InvalidRequest, "the source of the copy is a delete marker")
	} else if err != nil {
		return nil, err
	}
	r.sourceVersionID = r.getReadVersionID(source)
	if isNotModified, err := copyConditions.evaluateConditions(r.Headers, &source.Entry, r.getLostWriteBound(&copyConditions, source)); isNotModified || err != nil {
		return nil, errPreconditionFailed
	}
	return source, nil
}

// streamCopySource passes the selected range of source to consume, and computes its checksum with algorithm, if any.
func (r *request) streamCopySource(source *dispatch.Object, selected object.Range, algorithm *payload.Algorithm, consume func(*payload.Reader) error) error {
	start, end := selected.Resolve(source.Entry.Size)
	var data io.Reader = bytes.NewReader(source.Body)
	if !source.Entry.IsInline() {
		download, err := r.server.transfers.OpenDownload(r.ctx, source, start, end)
		if err != nil {
			return err
		}
		defer download.Close()
		r.releaseAdmission()
		data = download
	}
	body, err := payload.NewReader(data, payload.Options{Size: end - start, MaxSize: maxPutSize, Algorithm: algorithm})
	if err != nil {
		return err
	}
	return consume(body)
}

// selectCopyAttributes returns the attributes of the copy, without checksums.
func (r *request) selectCopyAttributes(source *dispatch.Object) ([]object.Attribute, error) {
	tags, tagsErr := r.selectCopyTags(source)
	attributes, err := r.selectCopyMetadata(source)
	return object.SetAttribute(attributes, object.TagsAttribute, tags), cmp.Or(err, tagsErr)
}

func (r *request) selectCopyMetadata(source *dispatch.Object) ([]object.Attribute, error) {
	switch directive := r.Headers.Get("x-amz-metadata-directive"); directive {
	case "REPLACE":
		return parseAttributes(r.Headers)
	case "", "COPY":
		if r.isCopyToItself(source) && !r.Headers.Has(payload.AlgorithmHeader) && r.Headers.Get(taggingDirectiveHeader) != "REPLACE" {
			return nil, s3error.New(s3error.InvalidRequest, "a copy of an object to itself must change its metadata, tags or checksum")
		}
		return slices.DeleteFunc(object.SetAttribute(source.Entry.Attributes, object.ACLAttribute, ""), isChecksumAttribute), nil
	default:
		return nil, s3error.New(s3error.InvalidArgument, "x-amz-metadata-directive %q is neither COPY nor REPLACE", directive)
	}
}

func (r *request) copyObject() error { return r.serveCopy(r.key, (*request).runObjectCopy) }

func (r *request) runObjectCopy() (*xmlDocument, error) {
	requested, err := parseWriteCondition(r.Headers)
	if err != nil {
		return nil, err
	}
	algorithm, err := payload.FindAlgorithm(r.Headers.Get(payload.AlgorithmHeader))
	if err != nil {
		return nil, err
	}
	for range maxConditionAttempts {
		source, err := r.readCopySource(object.Range{})
		if err != nil {
			return nil, err
		}
		attributes, err := r.selectCopyAttributes(source)
		if err != nil {
			return nil, err
		}
		condition, isReplaceable := requested, r.isReplaceableSource(source)
		if isReplaceable {
			if condition, err = r.requireUnchangedSource(source); err != nil {
				return nil, err
			}
		}
		entry, err := r.writeCopy(source, attributes, algorithm, condition)
		if err == nil {
			return createCopyDocument("CopyObjectResult", &entry, getStoredChecksum(entry.Attributes)), nil
		} else if !isReplaceable || !isKeyChanged(err) {
			return nil, err
		}
	}
	return nil, createConflictError(r.key)
}

// isCopyToItself is false for the copy of a named version, which is meant to replace the current one.
func (r *request) isCopyToItself(source *dispatch.Object) bool {
	return source.Bucket == r.bucket && source.Entry.Key == r.key && (r.sourceVersionID == "" || !strings.Contains(r.Headers.Get(copySourceHeader), "?versionId="))
}

// isReplaceableSource reports whether a write of the destination key would replace source, so that the copy could undo that write.
func (r *request) isReplaceableSource(source *dispatch.Object) bool {
	return r.isCopyToItself(source) || source.Bucket == r.bucket && source.Entry.Key == r.key && source.Entry.GetVersionState().IsNull
}

// requireUnchangedSource tests the request's condition on the key of source, and returns the condition of a copy of source to
// that key. Without it, the copy would undo a write that follows its read.
func (r *request) requireUnchangedSource(source *dispatch.Object) (writeCondition, error) {
	unchanged := writeCondition{native: wire.Condition{Kind: wire.IfVersion, Version: cmp.Or(source.HeadVersion, source.Entry.Version)}}
	requested, err := parseGatewayCondition(r.Headers)
	current := source
	if err == nil && !source.HeadVersion.IsZero() { // The named version may be noncurrent.
		current, err = r.server.options.Dispatcher.Get(r.ctx, r.bucket, r.key, dispatch.GetOptions{IsHeadOnly: true})
		if wire.GetCode(err) == wire.CodeNotFound && !requested.needsObject {
			return unchanged, nil
		}
	}
	if err == nil && !requested.accepts(&current.Entry, r.getLostWriteBound(&readConditions, current)) {
		err = errPreconditionFailed
	}
	return unchanged, err
}

// writeCopy keeps the source's ETag, parts and checksums if the bucket is the same and no new checksum is requested. It then
// shares the source's blobs, unless they are in another partition (R15).
func (r *request) writeCopy(source *dispatch.Object, attributes []object.Attribute, algorithm *payload.Algorithm, condition writeCondition) (entry object.Entry, err error) {
	original := &source.Entry
	if source.Bucket == r.bucket && algorithm == nil {
		for _, attribute := range original.Attributes {
			if isChecksumAttribute(attribute) {
				attributes = append(attributes, attribute)
			}
		}
		copied := object.Entry{Size: original.Size, Checksum: original.Checksum, MD5: original.MD5, PartCount: original.PartCount,
			Extents: original.Extents, Attributes: attributes}
		if entry, err = r.writeObject(copied, source.Body, condition, original.Key); wire.GetCode(err) == wire.CodeMissingChunk {
			return r.writeWithCopiedBlobs(copied, source, condition)
		}
		return entry, err
	}
	algorithm = cmp.Or(algorithm, getStoredChecksum(original.Attributes).Algorithm)
	err = r.streamCopySource(source, object.Range{}, algorithm, func(body *payload.Reader) (err error) {
		entry, err = r.storeObject(body, attributes, condition)
		return err
	})
	return entry, err
}

// writeWithCopiedBlobs writes entry with a new blob in place of each blob of source.
func (r *request) writeWithCopiedBlobs(entry object.Entry, source *dispatch.Object, condition writeCondition) (_ object.Entry, err error) {
	entry.Extents = slices.Clone(entry.Extents)
	var start int64
	for index := range entry.Extents {
		extent := &entry.Extents[index]
		if extent.Size == 0 {
			continue
		}
		if *extent, err = r.copyBlob(source, start, extent.Size); err != nil {
			return object.Entry{}, err
		}
		start += extent.Size
		// The other blobs may take longer than object.BlobLifetime.
		finishRenewals := r.server.options.Dispatcher.StartRenewals(r.ctx, r.bucket, r.key, extent.Blob)
		defer func() { finishRenewals(selectRefusal(err)) }()
	}
	return r.writeObject(entry, nil, condition, "")
}

// copyBlob stores size bytes of source, from start on, as a blob of the request's key.
func (r *request) copyBlob(source *dispatch.Object, start, size int64) (object.Extent, error) {
	if err := r.checkClientConnected(); err != nil {
		return object.Extent{}, err
	}
	download, err := r.server.transfers.OpenDownload(r.ctx, source, start, start+size)
	if err != nil {
		return object.Extent{}, err
	}
	defer download.Close()
	r.releaseAdmission()
	upload, err := r.server.transfers.Upload(r.ctx, r.bucket, r.key, download, transfer.UploadOptions{MaxSize: size, CheckQuorum: r.checkKeyQuorum})
	if err != nil {
		return object.Extent{}, err
	}
	return upload.Entry.Extents[0], nil
}

func createCopyDocument(root string, entry *object.Entry, checksum payload.Checksum) *xmlDocument {
	document := startDocument(root)
	document.addETag(entry.MD5, entry.PartCount)
	document.addTime("LastModified", entry.ModifiedAt)
	document.addChecksumValue(checksum)
	return document
}

func (r *request) copyPart() error {
	number, err := r.parsePartNumber()
	if err != nil {
		return err
	}
	return r.serveCopy(r.getUploadName().FormatPartKey(number), (*request).runPartCopy)
}

func (r *request) runPartCopy() (*xmlDocument, error) {
	var selected object.Range
	if header, hasRange := r.Headers.Lookup(copyRangeHeader); hasRange {
		if selected, _ = parseRange(header); selected.Length == 0 {
			return nil, s3error.New(s3error.InvalidArgument, "x-amz-copy-source-range %q is not bytes=FIRST-LAST", header)
		}
	}
	target, err := r.openPartTarget()
	if err != nil {
		return nil, err
	}
	source, err := r.readCopySource(selected)
	if err != nil {
		return nil, err
	}
	if end := selected.Offset + selected.Length; end > source.Entry.Size {
		return nil, s3error.New(s3error.InvalidRange, "the range ends at %d, but the source has %d bytes", end, source.Entry.Size)
	}
	var document *xmlDocument
	err = r.streamCopySource(source, selected, target.algorithm, func(body *payload.Reader) error {
		md5, err := r.storePart(target, body)
		document = createCopyDocument("CopyPartResult", &object.Entry{MD5: md5, ModifiedAt: r.server.options.Clock().UnixNano()}, body.GetChecksum())
		return err
	})
	return document, err
}
