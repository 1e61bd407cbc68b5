package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestCheckVersions(t *testing.T) {
	version := func(number uint64) SeenVersion {
		return SeenVersion{ID: object.Version{CASCount: number}, Value: number}
	}
	null := func(number uint64) SeenVersion {
		return SeenVersion{ID: object.Version{CASCount: number}, Value: number, IsNull: true}
	}
	tagged := func(tags string) SeenVersion {
		return SeenVersion{ID: version(1).ID, Value: 1, Tags: tags, HasTags: true}
	}
	write := func(kind VersionKind, outcome Outcome, seen SeenVersion) VersionOperation {
		return VersionOperation{Kind: kind, Outcome: outcome, Versions: []SeenVersion{seen}}
	}
	add := func(seen SeenVersion) VersionOperation { return write(VersionAdd, OutcomeOK, seen) }
	list := func(seen ...SeenVersion) VersionOperation {
		return VersionOperation{Kind: VersionRead, Versions: seen, Newest: object.MaxVersion}
	}
	remove := func(outcome Outcome) VersionOperation { return write(VersionRemove, outcome, version(1)) }
	for name, test := range map[string]struct {
		operations []VersionOperation // One after another.
		expected   string
	}{
		"kept":                     {[]VersionOperation{add(version(1)), add(version(2)), list(version(2), version(1))}, ""},
		"removed":                  {[]VersionOperation{add(version(1)), remove(OutcomeOK), list()}, ""},
		"removed late":             {[]VersionOperation{add(version(1)), remove(OutcomeUnknown), list(version(1)), list()}, ""},
		"null replaced":            {[]VersionOperation{add(null(1)), add(version(2)), add(null(3)), list(null(3), version(2))}, ""},
		"written late":             {[]VersionOperation{write(VersionAdd, OutcomeUnknown, SeenVersion{Value: 1}), list(), list(version(1))}, ""},
		"retagged":                 {[]VersionOperation{add(version(1)), write(VersionTag, OutcomeOK, tagged("a")), list(tagged("a"))}, ""},
		"lost":                     {[]VersionOperation{add(version(1)), add(version(2)), list(version(2))}, "is lost"},
		"null lost":                {[]VersionOperation{add(null(1)), add(version(2)), list(version(2))}, "is lost"},
		"removed despite refusal":  {[]VersionOperation{add(version(1)), remove(OutcomeRefused), list()}, "is lost"},
		"back after a delete":      {[]VersionOperation{add(version(1)), remove(OutcomeOK), list(version(1))}, "has come back"},
		"back after a read":        {[]VersionOperation{add(version(1)), remove(OutcomeUnknown), list(), list(version(1))}, "has come back"},
		"two null versions":        {[]VersionOperation{add(null(1)), add(null(2)), list(null(2), null(1))}, "has come back"},
		"changed":                  {[]VersionOperation{add(version(1)), list(SeenVersion{ID: version(1).ID, Value: 2})}, "is both"},
		"stored despite refusal":   {[]VersionOperation{write(VersionAdd, OutcomeRefused, SeenVersion{Value: 1}), list(version(1))}, "no accepted write"},
		"stored twice":             {[]VersionOperation{write(VersionAdd, OutcomeUnknown, SeenVersion{Value: 1}), list(SeenVersion{ID: version(2).ID, Value: 1}, version(1))}, "one put"},
		"ordered against the time": {[]VersionOperation{add(version(2)), add(version(1))}, "is below"},
		"listed out of order":      {[]VersionOperation{add(version(1)), add(version(2)), list(version(1), version(2))}, "out of order"},
		"tags lost":                {[]VersionOperation{add(version(1)), write(VersionTag, OutcomeOK, tagged("a")), list(tagged(""))}, "outdated tags"},
		"tags invented":            {[]VersionOperation{add(version(1)), list(tagged("a"))}, "no accepted write"},
	} {
		t.Run(name, func(t *testing.T) {
			for index := range test.operations {
				test.operations[index].Start, test.operations[index].End = int64(2*index), int64(2*index+1)
			}
			if err := CheckVersions(test.operations); test.expected == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expected)
			}
		})
	}
}
