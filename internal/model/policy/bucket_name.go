package policy

import (
	"encoding/json"
	"fmt"
	"strings"
)

// ReplaceBucketName returns a stored document with bucket as the name in each resource. One that is valid for bucket stays as it is.
func ReplaceBucketName(document, bucket string) (string, error) {
	if _, err := Parse(document, bucket); err == nil {
		return document, nil
	}
	var root map[string]any
	if err := json.Unmarshal([]byte(document), &root); err != nil {
		return "", fmt.Errorf("the stored policy is not a JSON object: %w", err)
	}
	mapItems(root["Statement"], func(statement any) any {
		if fields, isObject := statement.(map[string]any); isObject {
			fields["Resource"] = mapItems(fields["Resource"], func(resource any) any {
				text, _ := resource.(string)
				if _, key, isObject := strings.Cut(text, "/"); isObject {
					return resourcePrefix + bucket + "/" + key
				}
				return resourcePrefix + bucket
			})
		}
		return statement
	})
	encoded, err := json.Marshal(root)
	return string(encoded), err
}

// mapItems returns value, which is a JSON list or a single item, with each item replaced by the result of transform.
func mapItems(value any, transform func(any) any) any {
	items, isList := value.([]any)
	if !isList {
		return transform(value)
	}
	for index, item := range items {
		items[index] = transform(item)
	}
	return items
}
