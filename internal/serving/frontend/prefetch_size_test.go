package frontend

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestPrefetchReplyFitsInFrame(t *testing.T) {
	config := &routing.Config{Name: "clips", Settings: routing.Settings{CORS: strings.Repeat("x", 15_000)}}
	reply := createPrefetchReply(slices.Repeat([]*routing.Config{config}, 700), func(*routing.Config) bool { return true })
	require.NotEmpty(t, reply.Configs)
	require.Less(t, len(wire.Encode(reply)), rpc.MaxFrameSize)
}
