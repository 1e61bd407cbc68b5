package lifecycle

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var midnight = time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)

func TestEncodeRefusesInvalidRules(t *testing.T) {
	for expected, rules := range map[string]Rules{
		"expires nothing":  {{Prefix: "a"}},
		"outside 1 to":     {{ExpirationDays: -1}},
		"is repeated":      {{ID: "a", ExpirationDays: 1}, {ID: "a", ExpirationDays: 2}},
		"the ID is not":    {{ID: strings.Repeat("a", 256), ExpirationDays: 1}},
		"the prefix is":    {{Prefix: "\xff", ExpirationDays: 1}},
		"not a midnight":   {{ExpirationDate: midnight.Add(time.Hour)}},
		"either days":      {{ExpirationDate: midnight, ExpirationDays: 1}},
		"lacks their days": {{ExpirationDays: 1, KeptNoncurrentCount: 1}},
		"no uploads":       {{AbortUploadDays: 1, Tags: map[string]string{"a": "b"}}},
		"within the bound": {{ExpirationDays: 1, SizeAbove: new(int64(5)), SizeBelow: new(int64(5))}},
		"tag key":          {{ExpirationDays: 1, Tags: map[string]string{"": "b"}}},
		"the limit is":     slices.Repeat(Rules{{ExpirationDays: 1}}, 1000),
	} {
		_, err := rules.Encode()
		require.ErrorContains(t, err, expected)
	}
}

func TestEncodeAssignsUniqueIDs(t *testing.T) {
	encoded, err := Rules{{ExpirationDays: 1}, {ID: "rule-1", ExpirationDays: 2}, {ExpirationDays: 3}}.Encode()
	require.NoError(t, err)
	require.Equal(t, Rules{{ID: "rule-2", ExpirationDays: 1}, {ID: "rule-1", ExpirationDays: 2}, {ID: "rule-3", ExpirationDays: 3}}, Decode(encoded))
}

func TestFindExpiry(t *testing.T) {
	rules := Rules{
		{ID: "disabled", IsDisabled: true, ExpirationDays: 1},
		{ID: "logs", Prefix: "logs/", ExpirationDays: 30, NoncurrentDays: 7, KeptNoncurrentCount: 1},
		{ID: "tagged", Prefix: "logs/old/", Tags: map[string]string{"temporary": ""}, ExpirationDays: 2},
		{ID: "sized", Prefix: "clips/", SizeAbove: new(int64(0)), SizeBelow: new(int64(10)), ExpirationDate: midnight.Add(5 * Day)},
		{ID: "markers", Prefix: "clips/", ShouldRemoveLoneMarkers: true},
		{ID: "uploads", Prefix: "uploads/", AbortUploadDays: 3},
	}
	for _, test := range []struct {
		candidate  Candidate
		expectedID string
		days       time.Duration
	}{
		{Candidate{Key: "other"}, "", 0},
		{Candidate{Key: "uploads/a"}, "", 0},
		{Candidate{Key: "logs/old/a"}, "logs", 30},
		{Candidate{Key: "logs/old/a", Tags: map[string]string{"temporary": "no"}}, "logs", 30},
		{Candidate{Key: "logs/old/a", Tags: map[string]string{"temporary": ""}}, "tagged", 2},
		{Candidate{Key: "logs/old/a", MatchesAllTags: true}, "tagged", 2},
		{Candidate{Key: "logs/old/a", MatchesAllTags: true, IsMarker: true}, "logs", 30},
		{Candidate{Key: "logs/a", NewerCount: 1}, "", 0},
		{Candidate{Key: "logs/a", NewerCount: 2}, "logs", 7},
		{Candidate{Key: "clips/a"}, "", 0},
		{Candidate{Key: "clips/a", Size: 9}, "sized", 5},
		{Candidate{Key: "clips/a", Size: 9, NewerCount: 1}, "", 0},
		{Candidate{Key: "clips/a", Size: 10}, "", 0},
		{Candidate{Key: "clips/a", IsMarker: true}, "markers", 0},
		{Candidate{Key: "clips/a", IsMarker: true, NewerCount: 1}, "", 0},
	} {
		test.candidate.Since = midnight
		if rule, expiresAt := rules.FindExpiry(&test.candidate, Day); test.expectedID == "" {
			require.Nil(t, rule, "%+v", test.candidate)
		} else {
			require.Equal(t, []any{test.expectedID, midnight.Add(test.days * Day)}, []any{rule.ID, expiresAt}, "%+v", test.candidate)
		}
	}
	_, expiresAt := rules.FindExpiry(&Candidate{Key: "logs/a", Since: midnight.Add(time.Second)}, Day)
	require.Equal(t, midnight.Add(31*Day), expiresAt)
	require.Equal(t, []string{"clips/", "logs/"}, rules.ListPrefixes())
	require.Equal(t, []time.Duration{3 * Day, 0}, []time.Duration{rules.FindUploadLifetime("uploads/a", Day), rules.FindUploadLifetime("logs/a", Day)})
}
