package s3

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// conditionHeaders are the names of the four preconditions of a read.
type conditionHeaders struct {
	ifMatch, ifUnmodifiedSince, ifNoneMatch, ifModifiedSince string
}

var (
	readConditions = conditionHeaders{"if-match", "if-unmodified-since", "if-none-match", "if-modified-since"}
	copyConditions = conditionHeaders{"x-amz-copy-source-if-match", "x-amz-copy-source-if-unmodified-since",
		"x-amz-copy-source-if-none-match", "x-amz-copy-source-if-modified-since"}
)

var errPreconditionFailed = s3error.New(s3error.PreconditionFailed, "at least one precondition does not hold")

// evaluateConditions applies the preconditions in the order of RFC 9110, section 13.2.2.
func (c *conditionHeaders) evaluateConditions(headers message.Fields, entry *object.Entry) (isNotModified bool, err error) {
	modifiedAt := time.Unix(0, entry.ModifiedAt).Truncate(time.Second)
	if eTags := headers.Get(c.ifMatch); eTags != "" {
		if !matchesETag(eTags, entry, false) {
			return false, errPreconditionFailed
		}
	} else if date, isValid := parseDate(headers.Get(c.ifUnmodifiedSince)); isValid && modifiedAt.After(date) {
		return false, errPreconditionFailed
	}
	if eTags := headers.Get(c.ifNoneMatch); eTags != "" {
		return matchesETag(eTags, entry, true), nil
	}
	date, isValid := parseDate(headers.Get(c.ifModifiedSince))
	return isValid && (modifiedAt.Before(date) || identifiesEntry(date, entry)), nil
}

// identifiesEntry reports whether date is the Last-Modified of entry, and of no earlier content (RFC 9110, section 8.8.2.2).
func identifiesEntry(date time.Time, entry *object.Entry) bool {
	return date.Unix() == time.Unix(0, entry.ModifiedAt).Unix() && !entry.HasAmbiguousDate()
}

func parseDate(text string) (date time.Time, isValid bool) {
	if text == "" {
		return date, false
	}
	date, err := http.ParseTime(text)
	return date, err == nil
}

func matchesETag(eTags string, entry *object.Entry, allowsWeak bool) bool {
	for eTag := range strings.SplitSeq(eTags, ",") {
		if eTag = strings.TrimSpace(eTag); allowsWeak {
			eTag = strings.TrimPrefix(eTag, "W/")
		}
		if eTag == "*" || strings.Trim(eTag, `"`) == entry.GetETag() {
			return true
		}
	}
	return false
}

// matchesIfRange reports whether the Range header applies.
func matchesIfRange(validator string, entry *object.Entry) bool {
	if date, isDate := parseDate(validator); isDate {
		return identifiesEntry(date, entry)
	}
	return validator == "" || strings.Trim(validator, `"`) == entry.GetETag() // Unlike If-Match, it is neither a list nor "*".
}

// pastAnyObject is an offset that no object reaches.
const pastAnyObject = object.MaxObjectSize + 1

// parseRange parses a Range header with one range. S3 ignores any other, as RFC 9110 permits.
func parseRange(header string) (selected object.Range, isValid bool) {
	specification, isBytes := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasDash := strings.Cut(specification, "-")
	if !isBytes || !hasDash {
		return selected, false
	}
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	switch {
	case firstText == "" && hasLast && last == 0:
		return object.Range{Offset: pastAnyObject}, true
	case firstText == "" && hasLast:
		return object.Range{Offset: -last}, true
	case hasFirst && lastText == "":
		return object.Range{Offset: first}, true
	case hasFirst && hasLast && first <= last:
		return object.Range{Offset: first, Length: last - first + 1}, true
	}
	return selected, false
}

// parseOffset saturates at pastAnyObject.
func parseOffset(text string) (offset int64, isValid bool) {
	if text == "" || strings.ContainsFunc(text, func(c rune) bool { return c < '0' || c > '9' }) {
		return 0, false
	}
	offset, _ = strconv.ParseInt(text, 10, 64) // On overflow it returns the largest value.
	return min(offset, pastAnyObject), true
}
