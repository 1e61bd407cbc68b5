package object

import (
	"regexp"
	"strconv"
)

// quotedHiddenKey matches a key of a hidden namespace as the verb %q formats it.
var quotedHiddenKey = regexp.MustCompile(`"\\xff[a-z]/(?:[^"\\]|\\.)*"`)

// ReplaceHiddenKeys returns the text of an error for a user: each quoted hidden key becomes the key of its object.
func ReplaceHiddenKeys(message string) string {
	return quotedHiddenKey.ReplaceAllStringFunc(message, func(quoted string) string {
		hiddenKey, err := strconv.Unquote(quoted)
		if key, isRouted := GetObjectKey(hiddenKey); err == nil && isRouted && key != "" {
			return strconv.Quote(key)
		}
		return "(internal)"
	})
}
