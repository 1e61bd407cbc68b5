package object

import (
	"fmt"
	"math"
	"strings"
)

// An archive row is the hidden entry of a noncurrent version. It has the Version of the head from which it was derived,
// so all writers of a row agree on its content, and a late one changes nothing (A2).

// MaxVersion is above the version of every write.
var MaxVersion = Version{Timestamp: math.MaxUint64}

// IsArchiveKey reports whether key is in the namespace of archive rows.
func IsArchiveKey(key string) bool { return strings.HasPrefix(key, ArchivePrefix) }

// FormatArchivePrefix returns the prefix of the archive rows of key.
func FormatArchivePrefix(key string) string { return ArchivePrefix + EscapeKey(key) + KeySeparator }

// FormatArchiveKey returns the key of the archive row of the version id. The rows of a key sort from the newest.
func FormatArchiveKey(key string, id Version) string {
	return fmt.Sprintf("%s%016x%016x%016x", FormatArchivePrefix(key), ^id.Timestamp, ^id.OperationID, ^id.CASCount)
}

// CreateArchiveRow returns the row of the version that head holds. That of a delete marker is live and empty.
func CreateArchiveRow(head *Entry) *Entry {
	row, state := *head, head.GetVersionState()
	state = state.GetIdentity()
	row.Key, row.IsTombstone, row.WriterID, row.ModifiedAt = FormatArchiveKey(head.Key, state.ID), false, 0, state.CreatedAt
	row.Attributes = SetAttribute(head.Attributes, VersionStateAttribute, state.Encode())
	return &row
}

// CreateArchiveTombstone returns the tombstone of an archive row, which is above every version of that row.
func CreateArchiveTombstone(key string, id Version) *Entry {
	return &Entry{Key: FormatArchiveKey(key, id), Version: MaxVersion, IsTombstone: true}
}
