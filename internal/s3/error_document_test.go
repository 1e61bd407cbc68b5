package s3

import (
	"encoding/xml"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestErrorDocumentIsValidXMLForAnyKey(t *testing.T) {
	for key, expected := range map[string]string{"a\x00": "a\ufffd", "a\x01": "a\ufffd", "a\uffff": "a\ufffd", "a\t<é": "a\t<é"} {
		r := &request{bucket: key, key: key}
		copy(r.id[:], strings.Repeat("0", len(r.id)))
		document := r.createErrorDocument(wire.NewError(wire.CodeNotFound, "%s", key))
		var decoded struct{ Code, Key string }
		require.NoError(t, xml.Unmarshal(document.finishDocument(), &decoded), "key %q", key)
		require.Equal(t, "NoSuchKey", decoded.Code)
		require.Equal(t, expected, decoded.Key)
	}
}

func TestErrorDocumentNamesNoHiddenKey(t *testing.T) {
	r := &request{bucket: "clips"} // A listing of uploads has no key.
	copy(r.id[:], strings.Repeat("0", len(r.id)))
	failure := wire.NewError(wire.CodeUnavailable, "key %q is outside the interval of %q", object.PartPrefix+`a"b`+object.KeySeparator+"id/00001", "clips")
	var decoded struct{ Message string }
	require.NoError(t, xml.Unmarshal(r.createErrorDocument(failure).finishDocument(), &decoded))
	require.Equal(t, `unavailable: key "a\"b" is outside the interval of "clips"`, decoded.Message)
}
