package object

import (
	"encoding/binary"
	"strings"
)

// FormatInstanceKey returns the hidden key of the value accepted for the R7 instance (key, base).
func FormatInstanceKey(key string, base Version) string {
	encoded := append(make([]byte, 0, NamespaceLength+EncodedVersionLength), InstancePrefix...)
	for _, word := range [...]uint64{base.Timestamp, base.OperationID, base.CASCount} {
		encoded = binary.BigEndian.AppendUint64(encoded, word)
	}
	return string(encoded) + key
}

// IsInstanceKey reports whether key is a result of FormatInstanceKey.
func IsInstanceKey(key string) bool {
	return len(key) >= NamespaceLength+EncodedVersionLength && strings.HasPrefix(key, InstancePrefix)
}

// ParseInstanceKey is the inverse of FormatInstanceKey.
func ParseInstanceKey(instanceKey string) (key string, base Version, isInstance bool) {
	if !IsInstanceKey(instanceKey) {
		return "", base, false
	}
	encoded := []byte(instanceKey[NamespaceLength:][:EncodedVersionLength])
	base = Version{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:]), binary.BigEndian.Uint64(encoded[16:])}
	return instanceKey[NamespaceLength+EncodedVersionLength:], base, true
}
