package policy

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

const resourcePrefix = "arn:aws:s3:::"

// ErrUnsupported marks a policy that may be valid in Amazon S3, but has an element that a Policy would not apply.
var ErrUnsupported = errors.New("is not supported")

// Parse returns the policy of document. Its resources must be in bucket, unless that is "".
func Parse(document, bucket string) (Policy, error) {
	var parsed Policy
	if !utf8.ValidString(document) {
		return Policy{}, errors.New("the policy is not UTF-8")
	} else if err := json.Unmarshal([]byte(document), new(json.RawMessage)); err != nil {
		return Policy{}, fmt.Errorf("the policy is not JSON: %w", err)
	}
	root, err := parseObject("the policy", []byte(document), "Version", "Id", "Statement")
	if err != nil {
		return Policy{}, err
	}
	if version, isSet := root["Version"]; isSet && !isText(version, "2012-10-17") && !isText(version, "2008-10-17") {
		return Policy{}, fmt.Errorf("the policy's Version is %s, expected \"2012-10-17\"", version)
	}
	statements := parseList(root["Statement"])
	if len(statements) == 0 {
		return Policy{}, errors.New("the policy has no Statement")
	}
	for index, statement := range statements {
		if err := parsed.addStatement(statement, bucket); err != nil {
			return Policy{}, fmt.Errorf("statement at index %d: %w", index, err)
		}
	}
	parsed.allowsAnything = true
	return parsed, nil
}

func (p *Policy) addStatement(text json.RawMessage, bucket string) error {
	statement, err := parseObject("the statement", text, "Sid", "Effect", "Principal", "Action", "Resource", "Condition")
	if err != nil {
		return err
	}
	for _, name := range []string{"Effect", "Principal", "Action", "Resource"} {
		if statement[name] == nil {
			return fmt.Errorf("%s is missing", name)
		}
	}
	if !isText(statement["Effect"], "Allow") {
		return fmt.Errorf("the Effect %s %w; expected \"Allow\"", statement["Effect"], ErrUnsupported)
	} else if !isEveryone(statement["Principal"]) {
		return fmt.Errorf("the Principal %s %w; expected \"*\"", statement["Principal"], ErrUnsupported)
	}
	actions, actionErr := parseTexts("Action", statement["Action"])
	keys, namesBucket, resourceErr := parseResources(statement["Resource"], bucket)
	prefixes, conditionErr := parsePrefixCondition(statement["Condition"])
	if err := errors.Join(actionErr, resourceErr, conditionErr); err != nil {
		return err
	}
	for _, action := range actions {
		hasResource, isListing := namesBucket, strings.EqualFold(action, "s3:ListBucket")
		switch {
		case isListing:
			p.listedPrefixes = append(p.listedPrefixes, prefixes...)
		case strings.EqualFold(action, "s3:GetObject"):
			p.keys, hasResource = append(p.keys, keys...), len(keys) > 0
		case !strings.EqualFold(action, "s3:GetBucketLocation"):
			return fmt.Errorf("the Action %q %w; expected s3:GetObject, s3:ListBucket or s3:GetBucketLocation", action, ErrUnsupported)
		}
		if !hasResource {
			return fmt.Errorf("the Action %q applies to no Resource of the statement", action)
		} else if statement["Condition"] != nil && !isListing {
			return fmt.Errorf("a Condition on the Action %q %w", action, ErrUnsupported)
		}
	}
	return nil
}

func isEveryone(principal json.RawMessage) bool {
	fields, _ := parseObject("Principal", principal, "AWS")
	names := parseList(fields["AWS"])
	return isText(principal, "*") || len(names) == 1 && isText(names[0], "*")
}

func parseResources(text json.RawMessage, bucket string) (keys []pattern, namesBucket bool, err error) {
	resources, err := parseTexts("Resource", text)
	for _, resource := range resources {
		path, isARN := strings.CutPrefix(resource, resourcePrefix)
		name, key, isObject := strings.Cut(path, "/")
		if !isARN || bucket != "" && name != bucket || isObject && key == "" {
			return nil, false, fmt.Errorf("the Resource is %q, expected %[2]s or %[2]s/KEY", resource, resourcePrefix+bucket)
		} else if namesBucket = namesBucket || !isObject; isObject {
			parsed, err := parsePattern(key, true)
			if err != nil {
				return nil, false, err
			}
			keys = append(keys, parsed)
		}
	}
	return keys, namesBucket, err
}

// parsePrefixCondition returns the prefixes that a listing may name.
func parsePrefixCondition(text json.RawMessage) (prefixes []pattern, err error) {
	if text == nil {
		return []pattern{{isPrefix: true}}, nil
	}
	operators, err := parseObject("Condition", text, "StringEquals", "StringLike")
	if err != nil {
		return nil, err
	} else if len(operators) != 1 {
		return nil, fmt.Errorf("a Condition with %d operators %w", len(operators), ErrUnsupported)
	}
	for operator, operands := range operators {
		fields, err := parseObject(operator, operands, "s3:prefix")
		if err != nil {
			return nil, err
		}
		values, err := parseTexts("s3:prefix", fields["s3:prefix"])
		if err != nil {
			return nil, err
		}
		for _, value := range values {
			parsed, err := parsePattern(value, operator == "StringLike")
			if err != nil {
				return nil, err
			}
			prefixes = append(prefixes, parsed)
		}
	}
	return prefixes, nil
}

func parsePattern(text string, hasWildcards bool) (pattern, error) {
	parsed := pattern{text: text}
	if hasWildcards {
		parsed.text, parsed.isPrefix = strings.CutSuffix(text, "*")
	}
	if hasWildcards && strings.ContainsAny(parsed.text, "*?") || strings.Contains(text, "${") {
		return pattern{}, fmt.Errorf("the pattern %q %w; it may end with *, and have no other wildcard or variable", text, ErrUnsupported)
	}
	return parsed, nil
}

// parseObject takes valid JSON. Unlike json.Unmarshal, it refuses a field that is repeated or has a name in another case.
func parseObject(subject string, text json.RawMessage, names ...string) (map[string]json.RawMessage, error) {
	decoder, fields := json.NewDecoder(bytes.NewReader(text)), map[string]json.RawMessage{}
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return nil, fmt.Errorf("%s is not a JSON object", subject)
	}
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		var value json.RawMessage
		switch err := decoder.Decode(&value); {
		case err != nil:
			return nil, err
		case !slices.Contains(names, name):
			return nil, fmt.Errorf("%q in %s %w; expected %s", name, subject, ErrUnsupported, strings.Join(names, ", "))
		case fields[name] != nil:
			return nil, fmt.Errorf("%q is repeated in %s", name, subject)
		}
		fields[name] = value
	}
	return fields, nil
}

// parseList takes a single value for a list of one.
func parseList(text json.RawMessage) (items []json.RawMessage) {
	if text != nil && json.Unmarshal(text, &items) != nil {
		return []json.RawMessage{text}
	}
	return items
}

func parseTexts(subject string, text json.RawMessage) (values []string, err error) {
	for _, item := range parseList(text) {
		var value *string
		if json.Unmarshal(item, &value) != nil || value == nil {
			return nil, fmt.Errorf("%s has the value %s, expected a string", subject, item)
		}
		values = append(values, *value)
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("%s has no value", subject)
	}
	return values, nil
}

func isText(text json.RawMessage, expected string) bool {
	var value string
	return json.Unmarshal(text, &value) == nil && value == expected
}
