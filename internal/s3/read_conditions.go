package s3

import (
	"strconv"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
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
// lostWriteBound is the result of getLostWriteBound for entry.
func (c *conditionHeaders) evaluateConditions(headers message.Fields, entry *object.Entry, lostWriteBound int64) (isNotModified bool, err error) {
	if eTags, isPresent := headers.Lookup(c.ifMatch); isPresent {
		if !matchesETag(eTags, entry, false) {
			return false, errPreconditionFailed
		}
	} else if date, isValid := parseDate(headers.Get(c.ifUnmodifiedSince)); isValid && !isUnmodifiedSince(date, entry, lostWriteBound) {
		return false, errPreconditionFailed
	}
	if eTags := headers.Get(c.ifNoneMatch); eTags != "" {
		return matchesETag(eTags, entry, true), nil
	}
	date, isValid := parseDate(headers.Get(c.ifModifiedSince))
	return isValid && isUnmodifiedSince(date, entry, lostWriteBound), nil
}

// getLostWriteBound returns the latest time of a lost write that replaced found, or 0 if none of conditions has a date.
func (r *request) getLostWriteBound(conditions *conditionHeaders, found *dispatch.Object) int64 {
	if !r.Headers.Has(conditions.ifModifiedSince) && !r.Headers.Has(conditions.ifUnmodifiedSince) && !r.Headers.Has("if-range") && !r.Headers.Has(ifModifiedAtHeader) {
		return 0
	}
	return r.server.options.Dispatcher.GetLostWriteBound(found)
}

// validateDates is for a write, which must not ignore a malformed date as a read does.
func (c *conditionHeaders) validateDates(headers message.Fields) error {
	for _, name := range [...]string{c.ifUnmodifiedSince, c.ifModifiedSince} {
		text, isPresent := headers.Lookup(name)
		if _, isValid := parseDate(text); isPresent && !isValid {
			return s3error.New(s3error.InvalidArgument, "%s %q is not an HTTP date", name, text)
		}
	}
	return nil
}

func isUnmodifiedSince(date time.Time, entry *object.Entry, lostWriteBound int64) bool {
	return time.Unix(0, max(entry.GetReportedTime(), lostWriteBound)).Unix() < date.Unix() || identifiesEntry(date, entry, lostWriteBound)
}

// identifiesEntry reports whether date is the Last-Modified of entry, and of no other content (RFC 9110, section 8.8.2.2).
// A write that a forced recovery has lost may have had the same date.
func identifiesEntry(date time.Time, entry *object.Entry, lostWriteBound int64) bool {
	return lostWriteBound == 0 && date.Unix() == time.Unix(0, entry.GetReportedTime()).Unix() && !entry.HasAmbiguousDate()
}

// dateLayouts are those of RFC 9110, and the variants that date(1), Go, Java and XML bodies produce.
var dateLayouts = []string{"Mon, 2 Jan 2006 15:04:05 GMT", "Mon, 2 Jan 2006 15:04:05 UTC", "Mon, 2 Jan 2006 15:04:05 -0700",
	"Monday, 02-Jan-06 15:04:05 GMT", time.ANSIC, time.RFC3339}

func parseDate(text string) (date time.Time, isValid bool) {
	if text == "" {
		return date, false
	}
	for _, layout := range dateLayouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, true
		}
	}
	return date, false
}

func matchesETag(eTags string, entry *object.Entry, allowsWeak bool) bool {
	for eTag := range strings.SplitSeq(eTags, ",") {
		if eTag = strings.TrimSpace(eTag); allowsWeak {
			eTag = strings.TrimPrefix(eTag, "W/")
		}
		if eTag == "*" || allowsWeak && eTag == `"*"` || strings.Trim(eTag, `"`) == entry.GetETag() {
			return true
		}
	}
	return false
}

// matchesIfRange reports whether the Range header applies.
func matchesIfRange(validator string, entry *object.Entry, lostWriteBound int64) bool {
	if date, isDate := parseDate(validator); isDate {
		return identifiesEntry(date, entry, lostWriteBound)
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
