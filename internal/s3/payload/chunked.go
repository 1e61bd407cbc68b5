package payload

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/s3/signature"
)

const (
	maxLineLength       = 512
	maxTrailerLineCount = 8
)

// chunkedReader decodes aws-chunked. It verifies a chunk's signature after it has returned the chunk's data, so the data
// is authentic only once Read has returned io.EOF.
type chunkedReader struct {
	source      *bufio.Reader
	verifier    *signature.ChunkVerifier // nil if the chunks are not signed.
	hasTrailers bool

	remaining      int64 // Of the current chunk's data.
	chunkSignature string
	chunkHash      hash.Hash
	trailers       message.Fields // Set at io.EOF.
}

func newChunkedReader(source io.Reader, verifier *signature.ChunkVerifier, hasTrailers bool) *chunkedReader {
	reader := &chunkedReader{source: bufio.NewReaderSize(source, maxLineLength), verifier: verifier, hasTrailers: hasTrailers}
	if verifier != nil {
		reader.chunkHash = sha256.New()
	}
	return reader
}

// Read must not be called again after an error or io.EOF.
func (r *chunkedReader) Read(buffer []byte) (int, error) {
	if r.remaining == 0 {
		if err := r.startChunk(); err != nil {
			return 0, err
		}
	}
	count, err := r.source.Read(buffer[:min(int64(len(buffer)), r.remaining)])
	if r.verifier != nil {
		r.chunkHash.Write(buffer[:count])
	}
	if r.remaining -= int64(count); r.remaining == 0 && err == nil {
		err = r.finishChunk()
	} else if err != nil {
		err = rejectEOF(err)
	}
	return count, err
}

func rejectEOF(err error) error {
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is already a failure.
		return s3error.New(s3error.IncompleteBody, "the aws-chunked body ends before its last chunk")
	}
	return err
}

// readLine returns io.EOF only at the start of a line.
func (r *chunkedReader) readLine() (string, error) {
	line, err := r.source.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", s3error.New(s3error.InvalidRequest, "a line of the aws-chunked body exceeds %d bytes", maxLineLength)
	}
	if err != nil && len(line) > 0 {
		return "", rejectEOF(err)
	}
	return strings.TrimRight(string(line), "\r\n"), err
}

// startChunk returns io.EOF after a valid last chunk and its trailers.
func (r *chunkedReader) startChunk() error {
	line, err := r.readLine()
	if err != nil {
		return rejectEOF(err)
	}
	sizeText, extension, _ := strings.Cut(line, ";")
	size, err := strconv.ParseUint(sizeText, 16, 63)
	if err != nil {
		return s3error.New(s3error.InvalidRequest, "aws-chunked size %q is not a hexadecimal number", sizeText)
	}
	r.remaining, r.chunkSignature = int64(size), strings.TrimPrefix(extension, "chunk-signature=")
	if size > 0 {
		return nil
	}
	if err := r.verifyChunk(); err != nil {
		return err
	}
	if err := r.readTrailers(); err != nil {
		return err
	}
	return io.EOF
}

func (r *chunkedReader) finishChunk() error {
	line, err := r.readLine()
	if err != nil {
		return rejectEOF(err)
	}
	if line != "" {
		return s3error.New(s3error.InvalidRequest, "an aws-chunked chunk is longer than its declared size")
	}
	return r.verifyChunk()
}

func (r *chunkedReader) verifyChunk() error {
	if r.verifier == nil {
		return nil
	}
	defer r.chunkHash.Reset()
	return r.verifier.VerifyChunk(r.chunkHash.Sum(nil), r.chunkSignature)
}

// readTrailers reads to the end of the source and skips empty lines, because SDKs differ in where they put them.
func (r *chunkedReader) readTrailers() error {
	trailerSignature := ""
	for range maxTrailerLineCount {
		line, err := r.readLine()
		name, value, hasColon := strings.Cut(line, ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case err == io.EOF && r.verifier != nil && r.hasTrailers: //nolint:errorlint // See rejectEOF.
			return r.verifier.VerifyTrailers(r.trailers, trailerSignature)
		case err == io.EOF: //nolint:errorlint // See rejectEOF.
			return nil
		case err != nil:
			return err
		case line == "":
		case !hasColon || !r.hasTrailers:
			return s3error.New(s3error.MalformedTrailer, "unexpected line %q after the last chunk", line)
		case name == "x-amz-trailer-signature":
			trailerSignature = value
		default:
			r.trailers = append(r.trailers, message.Field{Name: name, Value: value})
		}
	}
	return s3error.New(s3error.MalformedTrailer, "the trailer has %d lines or more", maxTrailerLineCount)
}
