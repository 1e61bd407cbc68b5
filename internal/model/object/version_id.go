package object

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// NullVersionID names the version of a key that was created while versioning was not enabled.
const NullVersionID = "null"

// FormatVersionID returns the text by which clients name the version id of key. It starts with a checksum of key, because
// the versions of different keys have equal IDs.
func FormatVersionID(key string, id Version) string {
	text := fmt.Sprintf("%08x%016x%016x", ComputeChecksum([]byte(key)), id.OperationID, id.CASCount)
	if id.Timestamp != 0 {
		text += fmt.Sprintf("%016x", id.Timestamp)
	}
	return text
}

// FormatID returns the text by which clients name this version of key, or "" if s has no version.
func (s *VersionState) FormatID(key string) string {
	switch {
	case !s.HasVersion():
		return ""
	case s.IsNull:
		return NullVersionID
	}
	return FormatVersionID(key, s.ID)
}

// ParseVersionID is the inverse of FormatVersionID. It fails for NullVersionID, and for the ID of another key's version.
func ParseVersionID(key, text string) (id Version, err error) {
	const checksumSize = 4
	var decoded [checksumSize + EncodedVersionLength]byte
	if len(text) <= hex.EncodedLen(len(decoded)) {
		_, _ = hex.Decode(decoded[:], []byte(text)) // The comparison below fails for malformed text.
	}
	words := decoded[checksumSize:]
	id = Version{OperationID: binary.BigEndian.Uint64(words), CASCount: binary.BigEndian.Uint64(words[8:]), Timestamp: binary.BigEndian.Uint64(words[16:])}
	if id.IsZero() || FormatVersionID(key, id) != text {
		return Version{}, fmt.Errorf("version ID %.100q is malformed or belongs to another key than %q", text, key)
	}
	return id, nil
}
