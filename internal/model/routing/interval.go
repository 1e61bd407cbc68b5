package routing

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// Contains reports whether routingKey is in the interval.
func (i Interval) Contains(routingKey string) bool {
	return routingKey >= i.Start && (i.End == "" || routingKey < i.End)
}

// IsWhole reports whether the interval contains every routing key.
func (i Interval) IsWhole() bool { return i.Start == "" && i.End == "" }

// ComputeRoutingKey returns the routing key of a stored key (R15). That of a key that is not routed is Start.
func (i Interval) ComputeRoutingKey(key string) string {
	objectKey, isRouted := object.GetObjectKey(key)
	switch {
	case !isRouted:
		return i.Start
	case i.IsHashed:
		return FormatHash(xxh3.HashString(objectKey))
	}
	return objectKey
}

// FormatHash returns the routing key of the keys with that hash in a hashed bucket.
func FormatHash(hash uint64) string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(make([]byte, 0, 8), hash))
}

// ContainsKey reports whether the routing key of a stored key is in the interval.
func (i Interval) ContainsKey(key string) bool {
	return i.IsWhole() || i.Contains(i.ComputeRoutingKey(key))
}

// ValidateSplitPoint returns an error unless point divides the interval into two that are not empty. A point has no
// NUL, so the hidden keys of an upload sort on the same side of it as their object's key.
func (i Interval) ValidateSplitPoint(point string) error {
	switch {
	case len(point) > object.MaxKeyLength || !utf8.ValidString(point) || strings.Contains(point, object.KeySeparator):
		return fmt.Errorf("split point %q is not UTF-8 of at most %d bytes without NUL", point, object.MaxKeyLength)
	case point == i.Start || !i.Contains(point):
		return fmt.Errorf("split point %q is not inside the interval %s", point, i)
	}
	return nil
}

func (i Interval) String() string {
	if i.End == "" {
		return fmt.Sprintf("[%q, end)", i.Start)
	}
	return fmt.Sprintf("[%q, %q)", i.Start, i.End)
}
