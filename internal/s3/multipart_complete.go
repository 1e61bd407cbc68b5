package s3

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"slices"
	"strconv"
	"strings"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/s3/payload"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

type completeDocument struct {
	XMLName xml.Name     `xml:"CompleteMultipartUpload"`
	Parts   []listedPart `xml:"Part"`
}

type listedPart struct {
	PartNumber int
	ETag       string
	Checksums  []struct {
		XMLName xml.Name
		Value   string `xml:",chardata"`
	} `xml:",any"`
}

// completion is what a CompleteMultipartUpload request asserts about the object.
type completion struct {
	parts        []listedPart
	checksum     payload.Checksum
	checksumType string
	size         string // x-amz-mp-object-size
}

func (r *request) readCompletion() (c completion, err error) {
	if c.checksum, err = payload.FindChecksum(r.Headers); err != nil {
		return c, err
	}
	c.checksumType, c.size = strings.ToUpper(r.Headers.Get(payload.TypeHeader)), r.Headers.Get(objectSizeHeader)
	// Here a checksum header describes the object, not the request's body.
	r.Headers = slices.DeleteFunc(r.Headers, func(header message.Field) bool { return strings.HasPrefix(header.Name, payload.ChecksumHeaderPrefix) })
	var input completeDocument
	if err := r.readXML(maxListXMLSize, &input); err != nil {
		return c, err
	}
	for index, part := range input.Parts {
		// A client that has sent a part again may list it twice.
		if index+1 == len(input.Parts) || input.Parts[index+1].PartNumber != part.PartNumber {
			c.parts = append(c.parts, part)
		}
	}
	if len(c.parts) == 0 {
		return c, s3error.New(s3error.MalformedXML, "the request lists no part")
	}
	return c, nil
}

func (c *completion) listReferences() ([]multipart.PartReference, error) {
	references := make([]multipart.PartReference, len(c.parts))
	for index, part := range c.parts {
		md5, err := hex.DecodeString(strings.Trim(strings.TrimSpace(part.ETag), `"`))
		if err != nil || len(md5) != len(references[index].MD5) {
			return nil, s3error.New(s3error.InvalidPart, "ETag %q of part %d is not an MD5", part.ETag, part.PartNumber)
		}
		references[index] = multipart.PartReference{Number: part.PartNumber, MD5: [16]byte(md5)}
	}
	return references, nil
}

func (r *request) completeUpload() error {
	condition, err := parseWriteCondition(r.Headers)
	if err != nil {
		return err
	}
	completion, err := r.readCompletion()
	if err != nil {
		return err
	}
	name := r.getUploadName()
	references, err := completion.listReferences()
	if err != nil {
		_, uploadErr := r.server.uploads.GetUpload(r.ctx, name)
		return cmp.Or(uploadErr, err)
	}
	var result multipart.Result
	err = r.writeConditionally(r.key, condition, func(options dispatch.WriteOptions, violation error) (err error) {
		// Only an open upload is finalized. The object that violates the condition may be that of an earlier attempt.
		finalize := func(upload *multipart.Upload, parts []multipart.Part) ([]object.Attribute, error) {
			attributes, err := completion.verifyParts(upload, parts)
			return attributes, cmp.Or(r.checkUploadACL(upload), err, violation)
		}
		options.BeforeOverwrite = r.checkWithoutProbe // The decision follows the token, and probes the client.
		result, err = r.server.uploads.Complete(r.createWaitContext(r.probeClient), name, references, multipart.CompleteOptions{Write: options, Finalize: finalize})
		return err
	})
	if err != nil {
		return err
	}
	r.versionID = formatWrittenVersionID(r.key, &result.VersionState)
	document := r.startObjectResult("CompleteMultipartUploadResult", result.ETag)
	document.addChecksum(getStoredChecksum(result.Attributes))
	return r.writeDocument(document)
}

// verifyParts checks the request's assertions, and returns the object's checksum attributes.
func (c *completion) verifyParts(upload *multipart.Upload, parts []multipart.Part) ([]object.Attribute, error) {
	size := int64(0)
	for index, part := range parts {
		size += part.Extent.Size
		stored := getStoredChecksum(part.Attributes)
		for _, listed := range c.parts[index].Checksums {
			name, isChecksum := strings.CutPrefix(listed.XMLName.Local, "Checksum")
			if isChecksum && listed.Value != "" && (stored.Algorithm == nil || stored.Algorithm.Name != name || stored.Value != listed.Value) {
				return nil, s3error.New(s3error.InvalidPart, "part %d was not uploaded with %s %q", part.Number, name, listed.Value)
			}
		}
	}
	if c.size != "" && c.size != strconv.FormatInt(size, 10) {
		return nil, s3error.New(s3error.InvalidRequest, "x-amz-mp-object-size is %q, but the parts have %d bytes", c.size, size)
	}
	algorithm, checksumType := getUploadChecksum(upload)
	if algorithm == nil && c.checksum.Algorithm == nil {
		return nil, nil
	} else if algorithm == nil {
		var err error
		algorithm = c.checksum.Algorithm
		if checksumType, err = algorithm.SelectType(cmp.Or(c.checksumType, c.checksum.GetType())); err != nil {
			return nil, err
		}
	}
	if cmp.Or(c.checksumType, checksumType) != checksumType || cmp.Or(c.checksum.Algorithm, algorithm) != algorithm {
		return nil, s3error.New(s3error.BadDigest, "the upload was created for a %s checksum of type %s", algorithm.Name, checksumType)
	}
	return c.combineChecksums(algorithm, checksumType, parts)
}

func (c *completion) combineChecksums(algorithm *payload.Algorithm, checksumType string, parts []multipart.Part) ([]object.Attribute, error) {
	var concatenated []byte
	digests := make([]payload.PartDigest, len(parts))
	for index, part := range parts {
		stored := getStoredChecksum(part.Attributes)
		digest, err := base64.StdEncoding.DecodeString(stored.Value)
		if stored.Algorithm != algorithm || err != nil {
			return nil, s3error.New(s3error.InvalidRequest, "part %d was not uploaded with a %s checksum", part.Number, algorithm.Name)
		}
		digests[index], concatenated = payload.PartDigest{Digest: digest, Size: part.Extent.Size}, append(concatenated, digest...)
	}
	actual := algorithm.Combine(checksumType, digests)
	// The part count of a composite checksum is optional in a request.
	if withoutCount, _, _ := strings.Cut(actual.Value, "-"); c.checksum.Algorithm != nil && c.checksum.Value != actual.Value && c.checksum.Value != withoutCount {
		return nil, s3error.New(s3error.BadDigest, "the object has %s %s, expected %s", algorithm.Name, actual.Value, c.checksum.Value)
	}
	attributes := appendChecksum(nil, actual)
	if len(concatenated) <= maxPartChecksumBytes {
		attributes = append(attributes, object.Attribute{Name: partChecksumsAttribute, Value: base64.StdEncoding.EncodeToString(concatenated)})
	}
	return attributes, nil
}
