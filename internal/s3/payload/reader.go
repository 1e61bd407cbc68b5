// Package payload decodes a request body and verifies its length, signatures and checksums.
package payload

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/s3/signature"
)

// Values of x-amz-content-sha256 that announce an aws-chunked body.
const (
	signedChunks              = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksWithTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	unsignedChunksWithTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// IsChunkEncoded reports whether headers announce an aws-chunked body.
func IsChunkEncoded(headers message.Fields) bool {
	return slices.Contains([]string{signedChunks, signedChunksWithTrailer, unsignedChunksWithTrailer}, headers.Get(signature.PayloadHashHeader))
}

// Options describe a body.
type Options struct {
	Headers          message.Fields
	Claim            *signature.Claim // The request's verified claim. Only signed chunks need it.
	Size             int64            // Of the source, or -1.
	MinSize, MaxSize int64            // Of the decoded body.
	// Algorithm, if not nil, is computed even if the headers name no checksum, and is the only one that they may name.
	Algorithm *Algorithm
}

// Reader returns a decoded body. It returns io.EOF only if the body is complete and passes every check except
// Content-MD5, which is left to VerifyMD5 because the consumer computes an MD5 anyway.
type Reader struct {
	source           io.Reader
	chunks           *chunkedReader // nil unless the body is aws-chunked.
	size, readCount  int64
	minSize, maxSize int64
	err              error

	expectedMD5    []byte
	expectedSHA256 []byte
	sha256Hash     hash.Hash
	checksum       Checksum // Until io.EOF, its Value is the expected one or "".
	checksumHash   hash.Hash
	isInTrailer    bool
}

// NewReader validates the headers, and reads nothing from source.
func NewReader(source io.Reader, options Options) (*Reader, error) {
	r := &Reader{source: source, size: options.Size, minSize: options.MinSize, maxSize: options.MaxSize}
	if err := r.configureEncoding(options); err != nil {
		return nil, err
	}
	if err := r.configureDecodedSize(options); err != nil {
		return nil, err
	}
	if r.size > r.maxSize {
		return nil, r.createTooLargeError()
	}
	if text, isPresent := options.Headers.Lookup("content-md5"); isPresent {
		var err error
		if r.expectedMD5, err = base64.StdEncoding.DecodeString(text); err != nil || len(r.expectedMD5) != md5.Size {
			return nil, s3error.New(s3error.InvalidDigest, "Content-MD5 %q is not the base64 of %d bytes", text, md5.Size)
		}
	}
	return r, r.configureChecksum(options)
}

func (r *Reader) configureEncoding(options Options) (err error) {
	mode := options.Headers.Get(signature.PayloadHashHeader)
	var verifier *signature.ChunkVerifier
	switch mode {
	case "", signature.UnsignedPayload:
		return nil
	case signedChunks, signedChunksWithTrailer:
		if options.Claim != nil {
			verifier = options.Claim.NewChunkVerifier()
		}
		if verifier == nil {
			return s3error.New(s3error.InvalidRequest, "%s requires a request with a version 4 signature", mode)
		}
	case unsignedChunksWithTrailer:
	default:
		if r.expectedSHA256, err = hex.DecodeString(mode); err != nil || len(r.expectedSHA256) != sha256.Size {
			return s3error.New(s3error.InvalidArgument, "%s %q is neither a SHA-256 nor a supported mode", signature.PayloadHashHeader, mode)
		}
		r.sha256Hash = sha256.New()
		return nil
	}
	r.chunks = newChunkedReader(r.source, verifier, mode != signedChunks)
	r.source, r.size = r.chunks, -1
	if text, hasLength := options.Headers.Lookup("content-length"); hasLength && options.Headers.Has("transfer-encoding") {
		if r.size, err = strconv.ParseInt(text, 10, 64); err != nil || r.size < 0 {
			return s3error.New(s3error.InvalidArgument, "Content-Length %q is not a size", text)
		}
	}
	return nil
}

// configureDecodedSize applies to every encoding, so that aws-chunked framing that the headers do not announce is not stored.
func (r *Reader) configureDecodedSize(options Options) error {
	text, isPresent := options.Headers.Lookup("x-amz-decoded-content-length")
	if !isPresent {
		return nil
	}
	size, err := strconv.ParseInt(text, 10, 64)
	if err != nil || size < 0 {
		return s3error.New(s3error.InvalidArgument, "x-amz-decoded-content-length %q is not a size", text)
	}
	if r.size >= 0 && r.size != size {
		return s3error.New(s3error.InvalidRequest, "x-amz-decoded-content-length is %d, but the body has %d bytes and %s announces no aws-chunked encoding",
			size, r.size, signature.PayloadHashHeader)
	}
	r.size = size
	return nil
}

func (r *Reader) configureChecksum(options Options) (err error) {
	if r.checksum, err = FindChecksum(options.Headers); err != nil {
		return err
	}
	if r.checksum.Algorithm != nil && len(r.checksum.Value) != base64.StdEncoding.EncodedLen(r.checksum.Algorithm.Size) {
		return s3error.New(s3error.BadDigest, "%s %q is not the base64 of %d bytes", r.checksum.Algorithm.Header, r.checksum.Value, r.checksum.Algorithm.Size)
	}
	if trailer := options.Headers.Get("x-amz-trailer"); trailer != "" {
		if r.chunks == nil || !r.chunks.hasTrailers || r.checksum.Algorithm != nil {
			return s3error.New(s3error.InvalidRequest, "x-amz-trailer requires a STREAMING-*-TRAILER body and excludes a checksum header")
		}
		if r.checksum.Algorithm, err = FindAlgorithm(strings.TrimSpace(trailer)); err != nil {
			return err
		}
		r.isInTrailer = true
	}
	if r.checksum.Algorithm == nil {
		r.checksum.Algorithm = options.Algorithm
	}
	if options.Algorithm != nil && r.checksum.Algorithm != options.Algorithm {
		return s3error.New(s3error.InvalidRequest, "the checksum algorithm is %s, expected %s", r.checksum.Algorithm.Name, options.Algorithm.Name)
	}
	if r.checksum.Algorithm != nil {
		r.checksumHash = r.checksum.Algorithm.newHash()
	}
	return nil
}

// GetSize returns the declared size of the decoded body, or -1.
func (r *Reader) GetSize() int64 { return r.size }

// GetChecksum returns the body's checksum, if one was sent or requested. It is valid after io.EOF.
func (r *Reader) GetChecksum() Checksum { return r.checksum }

// VerifyMD5 compares digest, the MD5 of the body, with Content-MD5.
func (r *Reader) VerifyMD5(digest [md5.Size]byte) error {
	if r.expectedMD5 != nil && !bytes.Equal(r.expectedMD5, digest[:]) {
		return s3error.New(s3error.BadDigest, "the body has MD5 %x, but Content-MD5 is %x", digest, r.expectedMD5)
	}
	return nil
}

func (r *Reader) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.source.Read(buffer)
	r.readCount += int64(count)
	if r.sha256Hash != nil {
		r.sha256Hash.Write(buffer[:count])
	}
	if r.checksumHash != nil {
		r.checksumHash.Write(buffer[:count])
	}
	switch {
	case r.readCount > r.maxSize:
		err = r.createTooLargeError()
	case r.size >= 0 && r.readCount > r.size:
		err = s3error.New(s3error.IncompleteBody, "the body is longer than the declared %d bytes", r.size)
	case err == io.EOF: //nolint:errorlint // A wrapped io.EOF is a failure, not the end.
		if failure := r.verifyBody(); failure != nil {
			err = failure
		}
	}
	r.err = err
	return count, err
}

func (r *Reader) createTooLargeError() error {
	return s3error.New(s3error.EntityTooLarge, "the body exceeds the limit of %d bytes", r.maxSize)
}

func (r *Reader) verifyBody() error {
	switch {
	case r.readCount < r.size:
		return s3error.New(s3error.IncompleteBody, "the body has %d bytes, expected %d", r.readCount, r.size)
	case r.readCount < r.minSize:
		return s3error.New(s3error.EntityTooSmall, "the body has %d bytes; the minimum is %d", r.readCount, r.minSize)
	case r.sha256Hash != nil && !bytes.Equal(r.sha256Hash.Sum(nil), r.expectedSHA256):
		return s3error.New(s3error.ContentSHA256Mismatch, "the body has SHA-256 %x, expected %x", r.sha256Hash.Sum(nil), r.expectedSHA256)
	case r.isInTrailer:
		header := r.checksum.Algorithm.Header
		if r.checksum.Value = r.chunks.trailers.Get(header); r.checksum.Value == "" || len(r.chunks.trailers) != 1 {
			return s3error.New(s3error.MalformedTrailer, "expected exactly the trailer %s", header)
		}
	case r.chunks != nil && len(r.chunks.trailers) > 0:
		return s3error.New(s3error.MalformedTrailer, "trailer %s is not declared in x-amz-trailer", r.chunks.trailers[0].Name)
	}
	if r.checksumHash == nil {
		return nil
	}
	actual := base64.StdEncoding.EncodeToString(r.checksumHash.Sum(nil))
	if r.checksum.Value != "" && r.checksum.Value != actual {
		return s3error.New(s3error.BadDigest, "the body has %s %s, expected %s", r.checksum.Algorithm.Name, actual, r.checksum.Value)
	}
	r.checksum.Value = actual
	return nil
}
