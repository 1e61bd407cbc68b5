package s3

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/wire"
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

// evaluate applies the preconditions in the order of RFC 9110, section 13.2.2.
func (c *conditionHeaders) evaluate(headers message.Fields, entry *object.Entry) (isNotModified bool, err error) {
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
	return isValid && !modifiedAt.After(date), nil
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
		return date.Unix() == time.Unix(0, entry.ModifiedAt).Unix()
	}
	return validator == "" || matchesETag(validator, entry, false)
}

// parseWriteCondition returns the condition of a PUT, a copy or a Complete.
func parseWriteCondition(headers message.Fields) (wire.Condition, error) {
	ifMatch, ifNoneMatch := headers.Get("if-match"), headers.Get("if-none-match")
	switch {
	case headers.Has("if-unmodified-since") || strings.Contains(ifMatch, ",") || ifNoneMatch != "" && (ifNoneMatch != "*" || ifMatch != ""):
		return wire.Condition{}, s3error.New(s3error.NotImplemented, `a write supports one of "If-None-Match: *" and If-Match with one ETag`)
	case ifNoneMatch != "":
		return wire.Condition{Kind: wire.IfAbsent}, nil
	}
	return createMatchCondition(ifMatch), nil
}

func createMatchCondition(eTag string) wire.Condition {
	switch eTag {
	case "":
		return wire.Condition{}
	case "*":
		return wire.Condition{Kind: wire.IfPresent}
	}
	return wire.Condition{Kind: wire.IfETag, ETag: strings.Trim(eTag, `"`)}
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
