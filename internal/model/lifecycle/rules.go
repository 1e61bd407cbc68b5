// Package lifecycle defines the rules by which a bucket's objects, versions and uploads expire (docs/reference/lifecycle.md). It
// performs no I/O.
package lifecycle

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// Day is the unit of the rules' ages.
const Day = 24 * time.Hour

// dayOverride is set by the linker, so that a test can build a server with short days.
var dayOverride string

// GetDay returns the Day by which this build expires objects.
func GetDay() time.Duration {
	if override, err := time.ParseDuration(dayOverride); err == nil {
		return override
	}
	return Day
}

const (
	// maxEncodedSize bounds the rules, which are part of the bucket's config and so of every redirect.
	maxEncodedSize = 16 << 10
	maxIDLength    = 255
	maxDays        = 36_500
)

// Rule selects objects, and says when they expire. A zero field has no effect.
type Rule struct {
	ID         string `json:"id,omitempty"` // Unique in the bucket. An empty one is replaced.
	IsDisabled bool   `json:"disabled,omitempty"`

	// An object must satisfy every filter. A delete marker has no tags and no size, and so satisfies only Prefix.
	Prefix    string            `json:"prefix,omitempty"`
	Tags      map[string]string `json:"tags,omitempty"`
	SizeAbove *int64            `json:"size_above,omitempty"`
	SizeBelow *int64            `json:"size_below,omitempty"`

	// A current object is deleted ExpirationDays after its last modification, or from ExpirationDate, a midnight in UTC, on.
	// So is a delete marker that is the only version of its key.
	ExpirationDays int       `json:"expiration_days,omitempty"`
	ExpirationDate time.Time `json:"expiration_date,omitzero"`
	// ShouldRemoveLoneMarkers deletes such a marker at any age.
	ShouldRemoveLoneMarkers bool `json:"remove_lone_markers,omitempty"`
	// A version is deleted for good NoncurrentDays after the next one was created, unless it is among the newest
	// KeptNoncurrentCount noncurrent ones.
	NoncurrentDays      int `json:"noncurrent_days,omitempty"`
	KeptNoncurrentCount int `json:"keep_noncurrent,omitempty"`
	// An open multipart upload is aborted AbortUploadDays after its creation, instead of after the server's multipart_expiry.
	AbortUploadDays int `json:"abort_upload_days,omitempty"`

	// HasBarePrefix makes the S3 API return Prefix outside a Filter, as its client has sent it.
	HasBarePrefix bool `json:"s3_bare_prefix,omitempty"`
}

// Rules are those of one bucket. An object expires at the earliest time that any of them gives.
type Rules []Rule

// Encode validates the rules, and returns the value of routing.Settings.Lifecycle, which is "" for none.
func (r Rules) Encode() (string, error) {
	if len(r) == 0 {
		return "", nil
	}
	named, isTaken := slices.Clone(r), map[string]bool{}
	for index, rule := range r {
		if err := rule.validate(); err != nil {
			return "", fmt.Errorf("lifecycle rule %d: %w", index+1, err)
		} else if isTaken[rule.ID] {
			return "", fmt.Errorf("lifecycle rule %d: ID %q is repeated", index+1, rule.ID)
		}
		isTaken[rule.ID] = rule.ID != ""
	}
	for index := range named {
		for number := index + 1; named[index].ID == ""; number++ {
			if id := fmt.Sprint("rule-", number); !isTaken[id] {
				named[index].ID, isTaken[id] = id, true
			}
		}
	}
	encoded, err := json.Marshal(named)
	if err == nil && len(encoded) > maxEncodedSize {
		return "", fmt.Errorf("the lifecycle rules take %d bytes as JSON; the limit is %d", len(encoded), maxEncodedSize)
	}
	return string(encoded), err
}

// Decode is the inverse of Rules.Encode. It returns no rules for text that it cannot read, so that nothing expires by mistake.
func Decode(encoded string) (rules Rules) {
	if json.Unmarshal([]byte(encoded), &rules) != nil {
		return nil
	}
	return rules
}

func (r *Rule) hasContentFilter() bool {
	return len(r.Tags) > 0 || r.SizeAbove != nil || r.SizeBelow != nil
}

func (r *Rule) expiresVersions() bool {
	return r.ExpirationDays != 0 || !r.ExpirationDate.IsZero() || r.ShouldRemoveLoneMarkers || r.NoncurrentDays != 0
}

func (r *Rule) validate() error {
	for _, days := range []int{r.ExpirationDays, r.NoncurrentDays, r.AbortUploadDays} {
		if days < 0 || days > maxDays {
			return fmt.Errorf("%d days are outside 1 to %d", days, maxDays)
		}
	}
	hasDate := !r.ExpirationDate.IsZero()
	switch {
	case !utf8.ValidString(r.ID) || utf8.RuneCountInString(r.ID) > maxIDLength:
		return fmt.Errorf("the ID is not up to %d characters of UTF-8", maxIDLength)
	case !utf8.ValidString(r.Prefix) || len(r.Prefix) > object.MaxKeyLength:
		return fmt.Errorf("the prefix is not up to %d bytes of UTF-8", object.MaxKeyLength)
	case r.SizeAbove != nil && *r.SizeAbove < 0, r.SizeBelow != nil && (*r.SizeBelow <= 0 || r.SizeAbove != nil && *r.SizeBelow <= *r.SizeAbove):
		return errors.New("a size is negative, or no object can have a size within the bounds")
	case hasDate && (!r.ExpirationDate.Equal(r.ExpirationDate.Truncate(Day)) || r.ExpirationDate.Unix() < 0):
		return fmt.Errorf("the date %s is not a midnight in UTC from 1970 on", r.ExpirationDate.Format(time.RFC3339))
	case hasDate && r.ExpirationDays != 0:
		return errors.New("an expiration has either days or a date")
	case r.KeptNoncurrentCount < 0 || r.KeptNoncurrentCount > 0 && r.NoncurrentDays == 0:
		return fmt.Errorf("the count %d of noncurrent versions to keep is negative, or lacks their days", r.KeptNoncurrentCount)
	case r.hasContentFilter() && (r.ShouldRemoveLoneMarkers || r.AbortUploadDays != 0):
		return errors.New("a filter by tags or size selects no delete markers and no uploads")
	case !r.expiresVersions() && r.AbortUploadDays == 0:
		return errors.New("it expires nothing")
	}
	_, err := object.EncodeTags(r.Tags)
	return err
}
