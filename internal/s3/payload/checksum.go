package payload

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/minio/crc64nvme"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// ChecksumHeaderPrefix starts the names of the headers that carry or describe a checksum.
const ChecksumHeaderPrefix = "x-amz-checksum-"

// Headers that describe a checksum, and the values of TypeHeader.
const (
	AlgorithmHeader = ChecksumHeaderPrefix + "algorithm"
	ModeHeader      = ChecksumHeaderPrefix + "mode"
	TypeHeader      = ChecksumHeaderPrefix + "type"

	TypeComposite  = "COMPOSITE"   // The checksum of the parts' checksums.
	TypeFullObject = "FULL_OBJECT" // The checksum of the body.
)

// Algorithm is one of S3's additional checksums.
type Algorithm struct {
	Name       string // As in x-amz-checksum-algorithm.
	Header     string
	Size       int // Of a digest, in bytes.
	newHash    func() hash.Hash
	polynomial uint64 // Bit-reversed; 0 unless the algorithm is a CRC.
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Algorithms lists the supported algorithms.
var Algorithms = []*Algorithm{
	{"CRC32", "x-amz-checksum-crc32", 4, func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	{"CRC32C", "x-amz-checksum-crc32c", 4, func() hash.Hash { return crc32.New(castagnoliTable) }, crc32.Castagnoli},
	{"CRC64NVME", "x-amz-checksum-crc64nvme", 8, func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
	{"MD5", "x-amz-checksum-md5", md5.Size, md5.New, 0},
	{"SHA1", "x-amz-checksum-sha1", sha1.Size, sha1.New, 0},
	{"SHA256", "x-amz-checksum-sha256", sha256.Size, sha256.New, 0},
	{"SHA512", "x-amz-checksum-sha512", sha512.Size, sha512.New, 0},
}

// FindAlgorithm returns the algorithm with the given name or header, in any case. It returns nil for "".
func FindAlgorithm(name string) (*Algorithm, error) {
	if name == "" {
		return nil, nil
	}
	for _, algorithm := range Algorithms {
		if strings.EqualFold(name, algorithm.Header) || strings.EqualFold(name, algorithm.Name) {
			return algorithm, nil
		}
	}
	return nil, s3error.New(s3error.NotImplemented, "checksum algorithm %q is not supported", name)
}

// Checksum is a checksum as S3 transmits it. The zero Checksum stands for none.
type Checksum struct {
	Algorithm *Algorithm
	Value     string // Base64, followed by "-" and the part count if the checksum is composite.
}

// GetType returns TypeComposite or TypeFullObject.
func (c Checksum) GetType() string {
	if strings.Contains(c.Value, "-") {
		return TypeComposite
	}
	return TypeFullObject
}

// IsChecksumHeader reports whether the header with the lower-case name carries the value of a checksum.
func IsChecksumHeader(name string) bool {
	return strings.HasPrefix(name, ChecksumHeaderPrefix) && name != AlgorithmHeader && name != ModeHeader && name != TypeHeader
}

// FindChecksum returns the checksum among fields, if there is one.
func FindChecksum(fields message.Fields) (checksum Checksum, err error) {
	for _, field := range fields {
		if !IsChecksumHeader(field.Name) {
			continue
		}
		if checksum.Algorithm != nil {
			return Checksum{}, s3error.New(s3error.InvalidRequest, "expected one checksum, got %s and %s", checksum.Algorithm.Header, field.Name)
		}
		if checksum.Algorithm, err = FindAlgorithm(field.Name); err != nil {
			return Checksum{}, err
		}
		checksum.Value = field.Value
	}
	return checksum, nil
}

// SelectType returns the type of checksum for a multipart upload, given the requested type or "".
func (a *Algorithm) SelectType(requested string) (string, error) {
	allowsComposite := a.polynomial != crc64nvme.NVME
	switch {
	case allowsComposite && (requested == "" || requested == TypeComposite):
		return TypeComposite, nil
	case a.polynomial != 0 && (requested == "" || requested == TypeFullObject):
		return TypeFullObject, nil
	}
	return "", s3error.New(s3error.InvalidRequest, "checksum type %q cannot be used with algorithm %s", requested, a.Name)
}

// PartDigest is the raw checksum of one part of Size bytes.
type PartDigest struct {
	Digest []byte
	Size   int64
}

// Combine returns the checksum of an object from those of its parts. checksumType is a result of SelectType.
func (a *Algorithm) Combine(checksumType string, parts []PartDigest) Checksum {
	if checksumType == TypeComposite {
		digest := a.newHash()
		for _, part := range parts {
			digest.Write(part.Digest)
		}
		return Checksum{a, fmt.Sprintf("%s-%d", base64.StdEncoding.EncodeToString(digest.Sum(nil)), len(parts))}
	}
	crc := uint64(0)
	for _, part := range parts {
		var padded [8]byte
		copy(padded[8-a.Size:], part.Digest)
		crc = a.shiftCRC(crc, part.Size) ^ binary.BigEndian.Uint64(padded[:])
	}
	return Checksum{a, base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc)[8-a.Size:])}
}

// shiftCRC multiplies crc by x^(8*byteCount), which is its contribution to a CRC that covers byteCount further bytes.
func (a *Algorithm) shiftCRC(crc uint64, byteCount int64) uint64 {
	for power := uint64(1) << (8*a.Size - 1 - 8); byteCount > 0; byteCount >>= 1 { // power starts at x^8.
		if byteCount&1 != 0 {
			crc = a.multiplyPolynomials(crc, power)
		}
		power = a.multiplyPolynomials(power, power)
	}
	return crc
}

// multiplyPolynomials multiplies over GF(2), modulo the CRC's polynomial. The highest bit is the coefficient of x^0.
func (a *Algorithm) multiplyPolynomials(left, right uint64) (product uint64) {
	for bit := uint64(1) << (8*a.Size - 1); bit != 0; bit >>= 1 {
		if left&bit != 0 {
			product ^= right
		}
		right = right>>1 ^ a.polynomial*(right&1)
	}
	return product
}
