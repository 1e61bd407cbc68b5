package driver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestS3RefusalsAreNotUnknownOutcomes(t *testing.T) {
	for status, expected := range map[int]wire.Code{
		500: wire.CodeOutcomeUnknown, 502: wire.CodeOutcomeUnknown, 503: wire.CodeUnavailable, 507: wire.CodeDiskFull,
	} {
		var response fasthttp.Response
		response.SetStatusCode(status)
		require.Equal(t, expected, wire.GetCode(convertS3Error(&response)), "status %d", status)
	}
}
