package payload

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/s3/signature"
)

func computeDigest(algorithm *Algorithm, data []byte) []byte {
	digest := algorithm.newHash()
	digest.Write(data)
	return digest.Sum(nil)
}

func computeChecksum(algorithm *Algorithm, data []byte) string {
	return base64.StdEncoding.EncodeToString(computeDigest(algorithm, data))
}

func createData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func decodeBody(encoded []byte, options Options) ([]byte, error) {
	options.Size, options.MaxSize = -1, 1<<20
	reader, err := NewReader(iotest.DataErrReader(iotest.HalfReader(bytes.NewReader(encoded))), options)
	if err != nil {
		return nil, err
	}
	decoded, err := io.ReadAll(reader)
	if err == nil {
		err = reader.VerifyMD5(md5.Sum(decoded))
	}
	return decoded, err
}

type closableHash struct{ hash.Hash }

func (closableHash) Close() {}

// encodeSignedChunks encodes data with minio-go's signer, and returns the body and the options that decode it.
func encodeSignedChunks(t testing.TB, data []byte, hasTrailer bool) ([]byte, Options) {
	signed, err := http.NewRequest(http.MethodPut, "http://localhost/bucket/key", bytes.NewReader(data))
	require.NoError(t, err)
	if hasTrailer {
		signed.Trailer = http.Header{"X-Amz-Checksum-Crc32": {computeChecksum(Algorithms[0], data)}}
	}
	now := time.Now().UTC()
	signed = miniosigner.StreamingSignV4(signed, "key", "secret", "", "us-east-1", int64(len(data)), now, closableHash{sha256.New()})
	var headers bytes.Buffer
	require.NoError(t, signed.Header.Write(&headers))
	var request message.Request
	require.NoError(t, request.Parse(http.MethodPut, []byte("/bucket/key"), append(headers.Bytes(), "Host: localhost\r\n"...)))
	claim, err := signature.ParseClaim(&request, now)
	require.NoError(t, err)
	require.NoError(t, new(signature.Verifier).Verify(&claim, "secret", &request, ""))
	encoded, err := io.ReadAll(signed.Body)
	require.NoError(t, err)
	return encoded, Options{Headers: request.Headers, Claim: &claim}
}

func encodeUnsignedChunks(data []byte, algorithm *Algorithm) ([]byte, Options) {
	encoded := fmt.Appendf(nil, "3\r\n%s\r\n%x\r\n%s\r\n0\r\n%s:%s\r\n\r\n", data[:3], len(data)-3, data[3:], algorithm.Header, computeChecksum(algorithm, data))
	return encoded, Options{Headers: message.Fields{{Name: signature.PayloadHashHeader, Value: unsignedChunksWithTrailer}, {Name: "x-amz-trailer", Value: algorithm.Header}}}
}

func TestChunkedBodyIsDecoded(t *testing.T) {
	for _, size := range []int{0, 1, 64 << 10, 200_000} {
		for _, hasTrailer := range []bool{false, true} {
			decoded, err := decodeBody(encodeSignedChunks(t, createData(size), hasTrailer))
			require.NoError(t, err)
			require.Equal(t, createData(size), decoded)
		}
	}
	for _, algorithm := range Algorithms {
		decoded, err := decodeBody(encodeUnsignedChunks(createData(5000), algorithm))
		require.NoError(t, err)
		require.Equal(t, createData(5000), decoded)
	}
}

// FuzzChunkedBodyNeverYieldsOtherData starts from every truncation and one corruption of every byte.
func FuzzChunkedBodyNeverYieldsOtherData(f *testing.F) {
	data := createData(40)
	var encodings [2][]byte
	var options [2]Options
	for mode := range encodings {
		encodings[mode], options[mode] = encodeSignedChunks(f, data, mode == 1)
		for index := range encodings[mode] {
			corrupted := bytes.Clone(encodings[mode])
			corrupted[index] ^= 1
			f.Add(corrupted, uint8(mode))
			f.Add(encodings[mode][:index], uint8(mode))
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte, mode uint8) {
		if decoded, err := decodeBody(encoded, options[mode%2]); err == nil {
			require.Equal(t, data, decoded)
		} else {
			require.NotZero(t, s3error.GetCode(err))
		}
	})
}

func FuzzUnsignedChunksMatchTheirTrailer(f *testing.F) {
	encoded, options := encodeUnsignedChunks(createData(20), Algorithms[0])
	for index := range len(encoded) + 1 {
		f.Add(encoded[:index])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeBody(encoded, options); err == nil {
			require.Contains(t, string(encoded), computeChecksum(Algorithms[0], decoded))
		}
	})
}

func TestInvalidBodyIsRefused(t *testing.T) {
	const chunked = "x-amz-content-sha256:" + unsignedChunksWithTrailer
	for _, test := range []struct {
		headers, body string
		expected      s3error.Code
	}{
		{"x-amz-content-sha256:" + signature.EmptyPayloadHash, "a", s3error.ContentSHA256Mismatch},
		{"x-amz-content-sha256:STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD", "a", s3error.InvalidArgument},
		{"x-amz-content-sha256:" + signedChunks, "0\r\n\r\n", s3error.InvalidRequest},
		{"content-md5:1B2M2Y8AsgTpgAmY7PhCfg==", "a", s3error.BadDigest},
		{"content-md5:AAAA", "a", s3error.InvalidDigest},
		{"x-amz-checksum-crc32c:AAAAAA==", "a", s3error.BadDigest},
		{"x-amz-checksum-crc32:", "a", s3error.BadDigest},
		{"x-amz-checksum-xxhash3:AAAAAA==", "a", s3error.NotImplemented},
		{"x-amz-checksum-crc32:AAAAAA== x-amz-checksum-crc32c:AAAAAA==", "", s3error.InvalidRequest},
		{"x-amz-trailer:x-amz-checksum-crc32", "a", s3error.InvalidRequest},
		{chunked + " x-amz-trailer:x-amz-checksum-crc32", "1\r\na\r\n0\r\n\r\n", s3error.MalformedTrailer},
		{chunked + " x-amz-trailer:x-amz-checksum-crc32", "1\r\na\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", s3error.BadDigest},
		{chunked, "0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", s3error.MalformedTrailer},
		{chunked + " x-amz-decoded-content-length:2", "1\r\na\r\n0\r\n\r\n", s3error.IncompleteBody},
		{chunked + " x-amz-decoded-content-length:1", "2\r\nab\r\n0\r\n\r\n", s3error.IncompleteBody},
		{chunked + " x-amz-decoded-content-length:2000000", "", s3error.EntityTooLarge},
		{chunked, "1\r\na\r\n", s3error.IncompleteBody},
	} {
		var options Options
		for header := range strings.FieldsSeq(test.headers) {
			name, value, _ := strings.Cut(header, ":")
			options.Headers = append(options.Headers, message.Field{Name: name, Value: value})
		}
		_, err := decodeBody([]byte(test.body), options)
		require.Equal(t, test.expected, s3error.GetCode(err), "%s: %v", test.headers, err)
	}
}

func TestCombinedCRCEqualsCRCOfConcatenation(t *testing.T) {
	data := createData(100_003)
	for _, algorithm := range Algorithms[:3] {
		var parts []PartDigest
		for _, part := range [][]byte{data[:1], data[1:70_000], nil, data[70_000:]} {
			parts = append(parts, PartDigest{computeDigest(algorithm, part), int64(len(part))})
		}
		require.Equal(t, computeChecksum(algorithm, data), algorithm.Combine(TypeFullObject, parts).Value, algorithm.Name)
	}
}
