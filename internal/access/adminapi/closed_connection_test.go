package adminapi_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// failingTransport fails its calls with errs in order, and repeats the last one.
type failingTransport struct{ errs []error }

func (f *failingTransport) IsConnected(string) bool { return true }

func (f *failingTransport) Send(_ string, _ rpc.Request, done func(rpc.Response, error)) {
	err := f.errs[0]
	if len(f.errs) > 1 {
		f.errs = f.errs[1:]
	}
	done(rpc.Response{}, err)
}

func TestClientReconnectsAfterNodeClosesItsLastAttempt(t *testing.T) {
	for expected, errs := range map[wire.Code][]error{
		wire.CodeDenied:      {rpc.ErrTimeout, io.EOF, rpc.ErrUnauthenticated},
		wire.CodeUnavailable: {io.EOF},
	} {
		_, err := adminapi.NewClient(&failingTransport{errs}, []string{"a"}).ListBuckets(t.Context())
		require.Equal(t, expected, wire.GetCode(err), "after %v", errs)
	}
}
