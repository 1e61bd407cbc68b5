package lifecycle

import (
	"reflect"
	"slices"
	"strings"
	"time"
)

// FindRetention returns the shortest time for which the rules keep a noncurrent version of a key under prefix, or 0 if none expires.
func (r Rules) FindRetention(prefix string, day time.Duration) (retention time.Duration) {
	for index := range r {
		rule := &r[index]
		isOverlapping := strings.HasPrefix(prefix, rule.Prefix) || strings.HasPrefix(rule.Prefix, prefix)
		if own := time.Duration(rule.NoncurrentDays) * day; own > 0 && !rule.IsDisabled && isOverlapping && (retention == 0 || own < retention) {
			retention = own
		}
	}
	return retention
}

// SelectRemoved returns the rules of r that next lacks. A rule that has only another ID is not removed.
func (r Rules) SelectRemoved(next Rules) Rules {
	return slices.DeleteFunc(slices.Clone(r), func(rule Rule) bool {
		return slices.ContainsFunc(next, func(other Rule) bool {
			other.ID, other.HasBarePrefix = rule.ID, rule.HasBarePrefix
			return reflect.DeepEqual(rule, other)
		})
	})
}
