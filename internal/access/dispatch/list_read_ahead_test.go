package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestReadAheadOfEmptyPageKeepsToMaxListLimit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		measureGet(t, dispatcher)
		cluster.script = answerFrom(refuseWith(wire.CodeInvalid), "a", "b", "c", "h")
		request, readAhead := wire.ListRequest{From: "m", Limit: wire.MaxListLimit}, new(listReadAhead)
		defer readAhead.cancelRequests()
		dispatcher.startReadAhead(t.Context(), testBucket, request, readAhead, 2)
		_, err := readAhead.takePage(&request)
		require.Equal(t, wire.CodeInvalid, wire.GetCode(err))
		require.Equal(t, wire.MaxListLimit, decodeRequest[wire.ListRequest](cluster.takeRequests(wire.MethodList)[0]).Limit)
	})
}
