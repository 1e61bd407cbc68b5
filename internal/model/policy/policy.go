// Package policy parses and evaluates the subset of S3 bucket policies that makes keys or listings public.
package policy

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Policy is what a bucket's policy allows to anyone. The zero value allows nothing.
type Policy struct {
	keys, listedPrefixes []pattern
	allowsAnything       bool
}

type pattern struct {
	text     string
	isPrefix bool
}

func matchesAny(patterns []pattern, text string) bool {
	return slices.ContainsFunc(patterns, func(p pattern) bool { return text == p.text || p.isPrefix && strings.HasPrefix(text, p.text) })
}

// AllowsGet reports whether anyone may read the current version of key.
func (p *Policy) AllowsGet(key string) bool { return matchesAny(p.keys, key) }

// AllowsList reports whether anyone may list the keys that start with prefix.
func (p *Policy) AllowsList(prefix string) bool { return matchesAny(p.listedPrefixes, prefix) }

// AllowsLocation reports whether anyone may locate the bucket, which every other action requires.
func (p *Policy) AllowsLocation() bool { return p.allowsAnything }

type cachedPolicy struct {
	document string
	policy   Policy
}

var (
	cache       [1024]atomic.Pointer[cachedPolicy] // Direct-mapped, by bucket.
	emptyPolicy Policy
)

// Get returns the policy in the settings of config.
func Get(config *routing.Config) *Policy {
	if config.Settings.Policy == "" {
		return &emptyPolicy
	}
	slot := &cache[uint64(config.GetBucketID())%uint64(len(cache))]
	cached := slot.Load()
	if cached == nil || cached.document != config.Settings.Policy {
		cached = &cachedPolicy{document: config.Settings.Policy}
		// A recovery or a handover may have changed the bucket's name. A document that this build refuses allows nothing.
		cached.policy, _ = Parse(cached.document, "")
		slot.Store(cached)
	}
	return &cached.policy
}
