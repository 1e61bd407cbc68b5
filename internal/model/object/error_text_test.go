package object

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplaceHiddenKeys(t *testing.T) {
	const key = "a\"b\\\x00é"
	instancePrefix, recordKey := InstancePrefix+strings.Repeat("\"\x00", EncodedVersionLength/2), UploadPrefix+EscapeKey(key)+KeySeparator+"id"
	for stored, expected := range map[string]string{
		key:       fmt.Sprintf("%q", key),
		recordKey: fmt.Sprintf("%q", key),
		PartPrefix + EscapeKey(key) + KeySeparator + "id/00001": fmt.Sprintf("%q", key),
		instancePrefix + key:          fmt.Sprintf("%q", key),
		instancePrefix + recordKey:    fmt.Sprintf("%q", key),
		HistoryPrefix + "0001":        "(internal)",
		LegacyPartPrefix + "id/00001": "(internal)",
		"\xffinvalid key of a user":   `"\xffinvalid key of a user"`,
	} {
		require.Equal(t, "keys "+expected+` and "other"`, ReplaceHiddenKeys(fmt.Sprintf("keys %q and %q", stored, "other")))
	}
}
