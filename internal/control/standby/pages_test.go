package standby

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestComparePages(t *testing.T) {
	createID := func(number uint64) object.Version { return object.Version{CASCount: number} }
	createObject := func(key string, size int64) wire.ListItem {
		return wire.ListItem{Key: key, Version: createID(2), Size: size}
	}
	createVersion := func(key string, number uint64, isLatest bool) wire.ListItem {
		return wire.ListItem{Key: key, Version: createID(number), VersionState: &object.VersionState{ID: createID(number)}, IsLatest: isLatest}
	}
	type items = []wire.ListItem
	for name, test := range map[string]struct {
		first, second wire.ListReply
		expected      pageComparison
	}{
		"empty": {},
		"missing, additional and changed objects": {
			wire.ListReply{Items: items{createObject("a", 1), createObject("b", 1), createObject("d", 1)}},
			wire.ListReply{Items: items{createObject("a", 1), createObject("c", 1), createObject("d", 2)}},
			pageComparison{versionCount: 5, differingKeys: []string{"b", "c", "d"}},
		},
		"the shorter truncated page ends the comparison": {
			wire.ListReply{Items: items{createObject("a", 1), createObject("c", 1)}, IsTruncated: true},
			wire.ListReply{Items: items{createObject("a", 1), createObject("b", 1)}, IsTruncated: true},
			pageComparison{&dispatch.ListOptions{StartAfter: "b", AfterVersion: createID(2)}, 2, []string{"b"}},
		},
		"a page ends within the versions of a key": {
			wire.ListReply{Items: items{createVersion("a", 4, true), createVersion("a", 3, false), createVersion("a", 2, false)}, IsTruncated: true},
			wire.ListReply{Items: items{createVersion("a", 4, true), createVersion("a", 2, false), createVersion("a", 1, false)}},
			pageComparison{&dispatch.ListOptions{StartAfter: "a", AfterVersion: createID(2)}, 3, []string{"a", object.FormatArchiveKey("a", createID(3))}},
		},
		"a position is no version": {
			wire.ListReply{Items: items{createVersion("b", 0, false)}, IsTruncated: true},
			wire.ListReply{Items: items{createVersion("b", 1, true), createVersion("c", 1, true)}},
			pageComparison{&dispatch.ListOptions{StartAfter: "b"}, 1, []string{"b"}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, comparePages(&test.first, &test.second))
			require.Equal(t, test.expected, comparePages(&test.second, &test.first))
		})
	}
}
