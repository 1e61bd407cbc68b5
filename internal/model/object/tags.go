package object

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// TagsAttribute holds the result of EncodeTags.
const TagsAttribute = "x-amz-tagging"

// The limits of Amazon S3. Lengths count UTF-16 code units.
const (
	maxTagCount       = 10
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

// tagEscaper escapes only what url.ParseQuery needs, so that the longest tags fit into MaxAttributeBytes.
var tagEscaper = strings.NewReplacer("%", "%25", "&", "%26", "=", "%3D", "+", "%2B", ";", "%3B")

// EncodeTags validates tags, and returns them as a URL query in the order of their keys.
func EncodeTags(tags map[string]string) (string, error) {
	if len(tags) > maxTagCount {
		return "", fmt.Errorf("object has %d tags; the limit is %d", len(tags), maxTagCount)
	}
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		if key == "" || !isValidTagText(key, maxTagKeyLength) {
			return "", fmt.Errorf("tag key %.200q is not 1 to %d printable characters of UTF-8", key, maxTagKeyLength)
		} else if !isValidTagText(tags[key], maxTagValueLength) {
			return "", fmt.Errorf("the value of tag %q is not up to %d printable characters of UTF-8", key, maxTagValueLength)
		}
		pairs = append(pairs, tagEscaper.Replace(key)+"="+tagEscaper.Replace(tags[key]))
	}
	return strings.Join(pairs, "&"), nil
}

// isValidTagText also refuses the characters that XML 1.0 cannot carry.
func isValidTagText(text string, maxLength int) bool {
	return utf8.ValidString(text) && len(utf16.Encode([]rune(text))) <= maxLength &&
		!strings.ContainsFunc(text, func(c rune) bool { return unicode.IsControl(c) || c == 0xFFFE || c == 0xFFFF })
}

// ParseTags reads a URL query, such as a result of EncodeTags. It returns nil for "".
func ParseTags(query string) (map[string]string, error) {
	if query == "" {
		return nil, nil
	}
	values, err := url.ParseQuery(query)
	if err != nil {
		return nil, fmt.Errorf("tags are not a URL query: %w", err)
	}
	tags := make(map[string]string, len(values))
	for key, repeated := range values {
		if tags[key] = repeated[0]; len(repeated) > 1 {
			return nil, fmt.Errorf("tag key %.200q is repeated", key)
		}
	}
	return tags, nil
}

// GetTags returns the tags of the entry, or nil. It ignores a malformed attribute, which only a modified client can store.
func (e *Entry) GetTags() map[string]string {
	tags, _ := ParseTags(e.GetAttribute(TagsAttribute))
	return tags
}
