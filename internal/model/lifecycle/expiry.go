package lifecycle

import (
	"slices"
	"strings"
	"time"
)

// Candidate describes a version to the rules. An object of a bucket without versioning is a current version.
type Candidate struct {
	Key      string
	Size     int64
	Tags     map[string]string
	IsMarker bool
	// MatchesAllTags stands for tags that have not been read.
	MatchesAllTags bool
	// NewerCount is the number of newer versions of the key. A current delete marker must be its only version.
	NewerCount int
	// Since is the last modification of a current version, or the creation of the version after a noncurrent one.
	Since time.Time
}

func (r *Rule) matches(c *Candidate) bool {
	if r.IsDisabled || !strings.HasPrefix(c.Key, r.Prefix) || c.IsMarker && r.hasContentFilter() ||
		r.SizeAbove != nil && c.Size <= *r.SizeAbove || r.SizeBelow != nil && c.Size >= *r.SizeBelow {
		return false
	}
	for name, expected := range r.Tags {
		if value, isPresent := c.Tags[name]; !c.MatchesAllTags && (!isPresent || value != expected) {
			return false
		}
	}
	return true
}

func addDays(since time.Time, count int, day time.Duration) time.Time {
	return RoundUpToMidnight(since.Add(time.Duration(count)*day), day)
}

// RoundUpToMidnight rounds the deadline of a rule up to a midnight in UTC, as Amazon S3 does. The short days of a test have none.
func RoundUpToMidnight(instant time.Time, day time.Duration) time.Time {
	if day != Day {
		return instant
	}
	return instant.Add(Day - 1).Truncate(Day)
}

// computeExpiry returns the zero time if the rule never expires c.
func (r *Rule) computeExpiry(c *Candidate, day time.Duration) time.Time {
	switch {
	case !r.matches(c):
	case c.NewerCount > 0:
		if r.NoncurrentDays > 0 && c.NewerCount > r.KeptNoncurrentCount {
			return addDays(c.Since, r.NoncurrentDays, day)
		}
	case c.IsMarker && r.ShouldRemoveLoneMarkers:
		return c.Since
	case r.ExpirationDays > 0:
		return addDays(c.Since, r.ExpirationDays, day)
	default:
		return r.ExpirationDate
	}
	return time.Time{}
}

// FindExpiry returns the rule that expires c first, or nil, and its time.
func (r Rules) FindExpiry(c *Candidate, day time.Duration) (first *Rule, expiresAt time.Time) {
	for index := range r {
		if instant := r[index].computeExpiry(c, day); !instant.IsZero() && (first == nil || instant.Before(expiresAt)) {
			first, expiresAt = &r[index], instant
		}
	}
	return first, expiresAt
}

// FindUploadLifetime returns the shortest lifetime that a rule gives the uploads of key, or 0.
func (r Rules) FindUploadLifetime(key string, day time.Duration) (lifetime time.Duration) {
	for index := range r {
		rule := &r[index]
		if own := time.Duration(rule.AbortUploadDays) * day; own > 0 && rule.matches(&Candidate{Key: key}) && (lifetime == 0 || own < lifetime) {
			lifetime = own
		}
	}
	return lifetime
}

// ListPrefixes returns disjoint prefixes, in order, that cover every key whose versions may expire.
func (r Rules) ListPrefixes() (disjoint []string) {
	var prefixes []string
	for index := range r {
		if !r[index].IsDisabled && r[index].expiresVersions() {
			prefixes = append(prefixes, r[index].Prefix)
		}
	}
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}
