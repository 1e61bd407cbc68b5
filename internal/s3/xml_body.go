package s3

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"io"
	"slices"

	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// Limits on XML bodies.
const (
	maxSettingsXMLSize = 64 << 10
	maxListXMLSize     = 4 << 20 // DeleteObjects and CompleteMultipartUpload.
	// maxMarkupCount bounds the tags and attributes. A Complete of 10,000 parts with checksums has about 100,000.
	maxMarkupCount = 250_000
	// bytesPerMarkup estimates the memory of one parsed tag or attribute.
	bytesPerMarkup = 96
	// documentMemoryBytes is shared by the requests that work on a body above prefetchSize.
	documentMemoryBytes = 64 << 20
)

// readBody returns the whole of an XML body. The memory for parsing it stays reserved until the request ends.
func (r *request) readBody(maxSize int64) (text []byte, err error) {
	body, err := r.openBody(maxSize, nil)
	if err == nil {
		text, err = r.readChargedBody(body)
	}
	if s3error.GetCode(err) == s3error.EntityTooLarge {
		return nil, s3error.New(s3error.MaxMessageLengthExceeded, "the XML body exceeds the limit of %d bytes", maxSize)
	} else if err != nil {
		return nil, err
	}
	if err := r.reserveDocumentMemory(text); err != nil {
		return nil, err
	}
	return text, body.VerifyMD5(md5.Sum(text))
}

// readChargedBody is io.ReadAll, with the buffer charged to the connection.
func (r *request) readChargedBody(body io.Reader) (text []byte, err error) {
	if r.body.isPrefetched {
		return io.ReadAll(body)
	}
	defer r.connection.ChargeRequestMemory(0)
	for err == nil {
		if len(text) == cap(text) {
			text = slices.Grow(text, max(len(text)/2, prefetchSize))
		}
		r.connection.ChargeRequestMemory(int64(cap(text)))
		var count int
		count, err = body.Read(text[len(text):cap(text)])
		text = text[:len(text)+count]
	}
	if err != io.EOF {
		return nil, err
	}
	return text, nil
}

func (r *request) reserveDocumentMemory(text []byte) error {
	if len(text) <= prefetchSize {
		return nil
	}
	markupCount := bytes.Count(text, []byte("<")) + countAttributes(text)
	if markupCount > maxMarkupCount {
		return s3error.New(s3error.MalformedXML, "the body has %d tags and attributes; the limit is %d", markupCount, maxMarkupCount)
	}
	byteCount := int64(cap(text) + 2*len(text) + markupCount*bytesPerMarkup) // The decoder buffers a text, and then copies it.
	weight := r.server.options.MemoryBudget.ComputeWeight(byteCount, documentMemoryBytes)
	if !r.server.documentMemory.TryAcquire(weight) {
		return s3error.New(s3error.SlowDown, "the node has no memory for an XML body of %d bytes", len(text))
	}
	r.documentBytes, r.documentWeight = r.documentBytes+byteCount, r.documentWeight+weight
	r.server.options.MemoryBudget.AddBytes(byteCount)
	return nil
}

// countAttributes returns an upper bound that leaves out the equals signs in keys.
func countAttributes(text []byte) (count int) {
	isInTag, quote := false, byte(0)
	for _, c := range text {
		switch {
		case c == '<':
			isInTag, quote = true, 0
		case c == quote:
			quote = 0
		case !isInTag || quote != 0:
		case c == '"' || c == '\'':
			quote = c
			count++
		case c == '>':
			isInTag = false
		}
	}
	return count
}

func (r *request) releaseDocumentMemory() {
	if r.documentBytes > 0 {
		r.server.documentMemory.Release(r.documentWeight)
		r.server.options.MemoryBudget.AddBytes(-r.documentBytes)
		r.documentBytes, r.documentWeight = 0, 0
	}
}

func (r *request) readXML(maxSize int64, document any) error {
	text, err := r.readBody(maxSize)
	if err != nil {
		return err
	}
	return parseXML(text, document)
}

func parseXML(text []byte, document any) error {
	if err := xml.Unmarshal(text, document); err != nil {
		return s3error.New(s3error.MalformedXML, "the body is not the expected XML document: %v", err)
	}
	return nil
}
