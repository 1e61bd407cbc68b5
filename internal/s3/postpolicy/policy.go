// Package postpolicy parses and evaluates the policy of a browser upload (POST Object).
package postpolicy

import (
	"encoding/base64"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/s3/signature"
)

// Policy restricts the fields and the file of a form.
type Policy struct {
	MinSize, MaxSize int64 // Of the file.

	expiresAt  time.Time
	conditions []condition
}

type condition struct {
	field, value string
	isPrefix     bool
}

// exemptFields need no condition. A checksum can only cause the upload to be refused.
var (
	exemptFields        = []string{"policy", "x-amz-signature", "signature", "awsaccesskeyid"}
	exemptFieldPrefixes = []string{"x-ignore-", "x-amz-checksum-"}
)

func createSyntaxError(format string, arguments ...any) error {
	return s3error.New(s3error.InvalidPolicyDocument, "invalid policy: "+format, arguments...)
}

// Parse decodes the base64 JSON document of the policy field.
func Parse(encoded string) (*Policy, error) {
	text, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, createSyntaxError("%v", err)
	}
	// S3 extends JSON by the escape \$. A map, unlike a struct, matches names case-sensitively.
	var document map[string]any
	if err := json.Unmarshal([]byte(strings.NewReplacer(`\\`, `\\`, `\$`, `$`).Replace(string(text))), &document); err != nil {
		return nil, createSyntaxError("%v", err)
	}
	policy := &Policy{MaxSize: math.MaxInt64}
	expiration, _ := document["expiration"].(string)
	if policy.expiresAt, err = time.Parse(time.RFC3339, expiration); err != nil {
		return nil, createSyntaxError("expiration %q is not an ISO 8601 time", expiration)
	}
	conditions, hasConditions := document["conditions"].([]any)
	if !hasConditions {
		return nil, createSyntaxError("conditions is not an array")
	}
	for _, item := range conditions {
		if !policy.addCondition(item) {
			return nil, createSyntaxError("condition %v is malformed", item)
		}
	}
	return policy, nil
}

func (p *Policy) addCondition(item any) (isValid bool) {
	if pairs, isObject := item.(map[string]any); isObject && len(pairs) == 1 {
		for field, value := range pairs {
			item = []any{"eq", "$" + field, value}
		}
	}
	terms, _ := item.([]any)
	if len(terms) != 3 {
		return false
	}
	operator, _ := terms[0].(string)
	if operator = strings.ToLower(operator); operator == "content-length-range" {
		minSize, maxSize := parseSize(terms[1]), parseSize(terms[2])
		p.MinSize, p.MaxSize = max(p.MinSize, minSize), min(p.MaxSize, maxSize)
		return 0 <= minSize && minSize <= maxSize
	}
	variable, _ := terms[1].(string)
	field, isVariable := strings.CutPrefix(strings.ToLower(variable), "$")
	value, isString := terms[2].(string)
	p.conditions = append(p.conditions, condition{field: field, value: value, isPrefix: operator == "starts-with"})
	return isVariable && isString && (operator == "eq" || operator == "starts-with")
}

// parseSize accepts a JSON number or a decimal string. It returns a negative value for anything else.
func parseSize(term any) int64 {
	if number, isNumber := term.(float64); isNumber && number >= 0 {
		return int64(min(number, 1<<62))
	}
	text, _ := term.(string)
	if size, err := strconv.ParseInt(text, 10, 64); err == nil {
		return size
	}
	return -1
}

// Check returns an error unless the policy is unexpired, form satisfies every condition, and every field of form has a
// condition. Field names are in lower case, and include "bucket".
func (p *Policy) Check(form message.Fields, now time.Time) error {
	if !now.Before(p.expiresAt) {
		return s3error.New(s3error.AccessDenied, "the policy expired at %s", p.expiresAt.Format(time.RFC3339))
	}
	if err := signature.CheckLifetime(p.expiresAt, now); err != nil {
		return err
	}
	for _, c := range p.conditions {
		if value := form.Get(c.field); !c.acceptsValue(value) {
			return s3error.New(s3error.AccessDenied, "field %s is %q, which violates the policy's condition %q", c.field, value, c.value)
		}
	}
	for _, field := range form {
		if !slices.Contains(exemptFields, field.Name) &&
			!slices.ContainsFunc(exemptFieldPrefixes, func(prefix string) bool { return strings.HasPrefix(field.Name, prefix) }) &&
			!slices.ContainsFunc(p.conditions, func(c condition) bool { return c.field == field.Name }) {
			return s3error.New(s3error.AccessDenied, "the policy has no condition for field %s", field.Name)
		}
	}
	return nil
}

func (c condition) acceptsValue(value string) bool {
	if !c.isPrefix {
		return value == c.value
	}
	if c.field != "content-type" {
		return strings.HasPrefix(value, c.value)
	}
	// A browser obeys the last media type of a list, so all of them must match.
	return !slices.ContainsFunc(strings.Split(value, ","), func(mediaType string) bool {
		return !strings.HasPrefix(strings.TrimSpace(mediaType), c.value)
	})
}
