// Package cors parses a bucket's CORS configuration and matches requests against it.
package cors

import (
	"encoding/xml"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

const maxRuleCount = 100

// Configuration is the CORSConfiguration document.
type Configuration struct {
	XMLName xml.Name `xml:"CORSConfiguration"`
	Rules   []Rule   `xml:"CORSRule"`
}

// Rule allows some cross-origin requests.
type Rule struct {
	ID             string   `xml:"ID,omitempty"`
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *uint32  `xml:"MaxAgeSeconds"`
}

// Parse decodes and validates document.
func Parse(document string) (*Configuration, error) {
	configuration := new(Configuration)
	if err := xml.Unmarshal([]byte(document), configuration); err != nil {
		return nil, s3error.New(s3error.MalformedXML, "CORS configuration: %v", err)
	}
	if count := len(configuration.Rules); count == 0 || count > maxRuleCount {
		return nil, s3error.New(s3error.MalformedXML, "the CORS configuration has %d rules, expected 1 to %d", count, maxRuleCount)
	}
	for index, rule := range configuration.Rules {
		if len(rule.AllowedOrigins) == 0 || len(rule.AllowedMethods) == 0 {
			return nil, s3error.New(s3error.MalformedXML, "CORS rule %d has no AllowedOrigin or no AllowedMethod", index+1)
		}
		for _, method := range rule.AllowedMethods {
			if !slices.Contains([]string{"GET", "HEAD", "PUT", "POST", "DELETE"}, method) {
				return nil, s3error.New(s3error.InvalidRequest, "CORS rule %d has the unsupported method %q", index+1, method)
			}
		}
		for _, pattern := range slices.Concat(rule.AllowedOrigins, rule.AllowedHeaders) {
			if strings.Count(pattern, "*") > 1 {
				return nil, s3error.New(s3error.InvalidRequest, "CORS pattern %q has more than one wildcard", pattern)
			}
		}
	}
	return configuration, nil
}

// FindRule returns the first rule that allows origin, method and each of the comma-separated headers, or nil.
func (c *Configuration) FindRule(origin, method, headers string) *Rule {
	isHeaderSeparator := func(c rune) bool { return c == ',' || c == ' ' }
	for index := range c.Rules {
		rule := &c.Rules[index]
		isForbidden := func(header string) bool { return !matchesAny(rule.AllowedHeaders, header) }
		if slices.Contains(rule.AllowedMethods, method) && matchesAny(rule.AllowedOrigins, origin) &&
			!slices.ContainsFunc(strings.FieldsFunc(headers, isHeaderSeparator), isForbidden) {
			return rule
		}
	}
	return nil
}

// matchesAny ignores case. A pattern has at most one wildcard.
func matchesAny(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && (rest == "" && !hasWildcard || hasWildcard && strings.HasSuffix(rest, suffix))
	})
}
