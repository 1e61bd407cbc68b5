package object

import "strings"

const (
	// NamespaceLength is the length of the prefix of each namespace of hidden keys.
	NamespaceLength = len(InstancePrefix)
	// EncodedVersionLength is the length of the base version in the key of an accepted conditional write.
	EncodedVersionLength = 24
	// KeySeparator follows the object's key in the hidden keys of a multipart upload. It sorts before every other byte.
	KeySeparator = "\x00"
	// escapedSeparator stands for a KeySeparator within the object's key. No UTF-8 text and no upload ID has its second byte.
	escapedSeparator = KeySeparator + "\xff"
)

// EscapeKey returns the form of an object's key within hidden keys, in which these sort like the objects' keys.
func EscapeKey(key string) string { return strings.ReplaceAll(key, KeySeparator, escapedSeparator) }

// GetObjectKey returns the key of the object to which a stored key belongs (R15). A hidden key that belongs to no
// object, such as one of the config history, is not routed: it stays in the partition that has it.
func GetObjectKey(key string) (objectKey string, isRouted bool) {
	if !IsHiddenKey(key) {
		return key, true
	}
	if strings.HasPrefix(key, InstancePrefix) {
		return GetObjectKey(key[min(len(key), NamespaceLength+EncodedVersionLength):])
	}
	if end := strings.LastIndex(key, KeySeparator); end >= NamespaceLength {
		return strings.ReplaceAll(key[NamespaceLength:end], escapedSeparator, KeySeparator), true
	}
	return "", false
}
