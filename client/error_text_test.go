package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestErrorNamesNoHiddenKey(t *testing.T) {
	instanceKey := object.InstancePrefix + strings.Repeat("\x00", object.EncodedVersionLength) + "clip"
	err := wrapError(t.Context(), "put", "videos", "clip", wire.NewError(wire.CodeUnavailable, "entry %q is damaged", instanceKey))
	require.EqualError(t, err, `reelstore: put "videos/clip": unavailable: entry "clip" is damaged`)
}
