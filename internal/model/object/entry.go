// Package object defines what a bucket stores: versioned entries and the chunks of large bodies. It performs no I/O.
package object

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"iter"

	"github.com/zeebo/xxh3"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Version Extent ChunkID Attribute Entry
//msgp:limit arrays:16384

// Version orders the writes of one key. The zero Version belongs to a key that was never written.
type Version struct {
	Timestamp   uint64
	OperationID uint64
	CASCount    uint64
}

// Compare returns -1, 0 or 1 if v is below, equal to or above other.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Timestamp, other.Timestamp), cmp.Compare(v.OperationID, other.OperationID),
		cmp.Compare(v.CASCount, other.CASCount))
}

// IsBelow reports whether v is ordered before other.
func (v Version) IsBelow(other Version) bool { return v.Compare(other) < 0 }

// IsZero reports whether v belongs to a key that was never written.
func (v Version) IsZero() bool { return v == Version{} }

// GetSuccessor returns the version of the conditional write based on v. No version lies between the two (R7).
func (v Version) GetSuccessor() Version {
	v.CASCount++
	return v
}

// GetInstanceBase returns the base of the R7 instance that chooses the write after v. Its successor differs from every
// version of another bucket, and from every version that a forced recovery has lost with an earlier epoch.
func (v Version) GetInstanceBase(bucketID, epoch uint64) Version {
	if v.IsZero() && epoch > 0 {
		v.OperationID = bucketID
	}
	v.CASCount = max(v.CASCount, ScaleEpoch(epoch, wideCASCountStep, narrowCASCountStep))
	return v
}

// String returns a fixed-width form that sorts like Compare.
func (v Version) String() string {
	return fmt.Sprintf("%016x.%016x.%016x", v.Timestamp, v.OperationID, v.CASCount)
}

// FormatWriteVersion is version.String, except for a write that was acknowledged as overwritten and has no version of its
// own. That one has an overwrittenWriterID, and sorts between version and its successor.
func FormatWriteVersion(version Version, overwrittenWriterID uint64) string {
	if overwrittenWriterID != 0 {
		return fmt.Sprintf("%s.%016x", version, overwrittenWriterID)
	}
	return version.String()
}

// BlobID names an immutable sequence of chunks within one bucket. A node draws it at random.
type BlobID [16]byte

// ChunkID names the bytes of a blob from Index*ChunkSize on. Only a blob's last chunk is shorter than ChunkSize.
type ChunkID struct {
	Blob  BlobID
	Index uint32
}

func (c ChunkID) String() string { return fmt.Sprintf("%x/%d", c.Blob, c.Index) }

// Extent is one whole blob, as a part of an entry's body.
type Extent struct {
	Blob BlobID
	Size int64
}

// CountChunks returns the number of chunks in the blob.
func (e Extent) CountChunks() uint32 { return uint32((e.Size + ChunkSize - 1) / ChunkSize) }

// Attribute is one item of metadata. Names are lower-case HTTP header names, such as content-type or x-amz-meta-title.
type Attribute struct {
	Name  string
	Value string
}

// Entry is one version of a key. Its body is either inline (no Extents, Size <= MaxInlineSize) or the concatenation
// of Extents. An Entry is immutable once it has been passed to another package.
type Entry struct {
	Key         string
	Version     Version
	IsTombstone bool
	Size        int64
	Checksum    uint32   // CRC32C of an inline body; 0 otherwise, because each chunk has its own.
	MD5         [16]byte // Of the body, or of the parts' MD5s if PartCount > 0.
	PartCount   uint32   // 0 unless a multipart upload created the entry.
	ModifiedAt  int64    // Unix nanoseconds, from the write token.
	WriterID    uint64   // Identifies a write that R7 chose, whose Version carries the operation ID of its base.
	Attributes  []Attribute
	Extents     []Extent
}

// IsBlindWriter reports whether writerID belongs to a blind write: one that R7 orders although it has no condition.
// Such an ID is even, and that of a conditional write is odd.
func IsBlindWriter(writerID uint64) bool { return writerID != 0 && writerID%2 == 0 }

// confirmedBaseBit is set in the ID of a blind write whose base a quorum held when its token was issued.
const confirmedBaseBit = 2

// CreateBlindWriterID derives the ID of a blind write from randomBits.
func CreateBlindWriterID(randomBits uint64, isBaseConfirmed bool) uint64 {
	if isBaseConfirmed {
		return randomBits&^1 | confirmedBaseBit
	}
	return randomBits&^(1|confirmedBaseBit) | 4 // Never 0.
}

// ClearConfirmedBase returns writerID in a form for which no other write is acknowledged as overwritten.
func ClearConfirmedBase(writerID uint64) uint64 {
	if HasConfirmedBase(writerID) {
		return CreateBlindWriterID(writerID, false)
	}
	return writerID
}

// HasConfirmedBase reports whether writerID belongs to a blind write whose base a quorum held when its token was issued.
func HasConfirmedBase(writerID uint64) bool {
	return IsBlindWriter(writerID) && writerID&confirmedBaseBit != 0
}

// The writers of a group (W6) have the same ID, except for the member's index above the three bits of flags.
const (
	memberShift = 3
	// MaxGroupSize bounds the indexes of a group's members.
	MaxGroupSize = 1 << 12
)

// CreateMemberID returns the random bits for the writer at memberIndex of the group that has drawn randomBits.
func CreateMemberID(randomBits uint64, memberIndex int) uint64 {
	return randomBits ^ uint64(memberIndex)<<memberShift
}

// IsSameGroup reports whether two writers have received their tokens from one round.
func IsSameGroup(writerID, otherID uint64) bool {
	return (writerID^otherID)&^((MaxGroupSize-1)<<memberShift) == 0
}

// IsLive reports whether the entry exists and is not a tombstone.
func (e *Entry) IsLive() bool { return !e.IsTombstone && !e.Version.IsZero() }

// IsInline reports whether the body is stored with the entry rather than in chunks.
func (e *Entry) IsInline() bool { return len(e.Extents) == 0 }

// GetETag returns the entity tag as S3 computes it, without quotes.
func (e *Entry) GetETag() string { return FormatETag(e.MD5, e.PartCount) }

// FormatETag returns the unquoted entity tag for an MD5 and a part count.
func FormatETag(md5 [16]byte, partCount uint32) string {
	if partCount == 0 {
		return hex.EncodeToString(md5[:])
	}
	return fmt.Sprintf("%x-%d", md5, partCount)
}

// GetAttribute returns the value of the attribute called name, or "".
func (e *Entry) GetAttribute(name string) string {
	for _, attribute := range e.Attributes {
		if attribute.Name == name {
			return attribute.Value
		}
	}
	return ""
}

// IterateChunks yields the ID and size of every chunk of the body, in order.
func (e *Entry) IterateChunks() iter.Seq2[ChunkID, int64] {
	return func(yield func(ChunkID, int64) bool) {
		for _, extent := range e.Extents {
			for index := range extent.CountChunks() {
				if !yield(ChunkID{extent.Blob, index}, min(ChunkSize, extent.Size-int64(index)*ChunkSize)) {
					return
				}
			}
		}
	}
}

// ComputeDigest hashes the fields that the writer chooses, and the inline body. A write token is bound to this digest, so
// that one version never names two entries or inline bodies.
func (e *Entry) ComputeDigest(body []byte) (digest [sha256.Size]byte) {
	hash := sha256.New()
	hash.Write(e.encodeContent()) // The encoding delimits itself.
	hash.Write(body)
	hash.Sum(digest[:0])
	return digest
}

// ComputeLegacyDigest returns the digest to which the tokens of disk formats 1 and 2 are bound.
func (e *Entry) ComputeLegacyDigest() uint64 { return xxh3.Hash(e.encodeContent()) }

func (e *Entry) encodeContent() []byte {
	content := *e
	content.Version, content.ModifiedAt, content.WriterID = Version{}, 0, 0
	encoded, _ := content.MarshalMsg(nil) // Encoding into memory cannot fail.
	return encoded
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }
