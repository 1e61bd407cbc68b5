package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/reelhouse/reelstore/internal/model/lifecycle"
)

func TestRulesThatWouldBeMisreadAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		`null`:   "rules is null",
		`[null]`: "rules[0] is null",
		`[{"prefix": null, "expiration_days": 1}]`:                         "rules[0].prefix is null",
		`[{"expiration_days": 1}, {"size_above": null}]`:                   "rules[1].size_above is null",
		`[{"tags": {"state": null}, "expiration_days": 1}]`:                "rules[0].tags.state is null",
		`[{"prefix": "logs/", "expiration_days": 1, "prefix": "a/"}]`:      `rules[0] repeats the field "prefix"`,
		`[{"prefix": "logs/", "expiration_days": 1, "Prefix": ""}]`:        `rules[0] repeats the field "Prefix"`,
		`[{"tags": {"a": "1", "a": "2"}, "expiration_days": 1}]`:           `rules[0].tags repeats the field "a"`,
		"[{\"prefix\": \"caf\xe9/\", \"expiration_days\": 1}]":             "not valid UTF-8",
		`[{"expiration_days": 1}]` + strings.Repeat(" ", maxRulesFileSize): "exceed the limit",
	} {
		_, err := readRules(strings.NewReader(text), standardStream)
		require.ErrorContains(t, err, expected)
	}
}

func TestRulesAreReadAsEditorsSaveThem(t *testing.T) {
	const text = "[{\"prefix\": \"café/\",\r\n \"tags\": {\"a\": \"1\", \"A\": \"2\"}, \"expiration_days\": 1}]\r\n"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, saved := range []string{text, "\ufeff" + text, utf16Text} {
		rules, err := readRules(strings.NewReader(saved), standardStream)
		require.NoError(t, err)
		require.Equal(t, lifecycle.Rules{{Prefix: "café/", Tags: map[string]string{"a": "1", "A": "2"}, ExpirationDays: 1}}, rules)
	}
}
