package metrics

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func encodeCode(code wire.Code) []byte { return wire.Encode(&wire.Status{Code: code}) }

func TestTrafficCoversOnlyTheLastInterval(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		requests := NewRequests()
		getTraffic := requests.NewTrafficSource()
		for range 96 {
			requests.ObserveCall(wire.MethodGet, false, encodeCode(wire.CodeOK), time.Millisecond)
			requests.ObserveCall(wire.MethodGet, true, encodeCode(wire.CodeUnavailable), time.Second) // Counted where it entered the cluster.
		}
		for range 4 {
			requests.ObserveS3Request("PutObject", http.StatusOK, false, 40*time.Millisecond)
		}
		requests.ObserveS3Request("GetObject", http.StatusServiceUnavailable, true, time.Second)
		requests.ObserveRefusal(wire.MethodPut, false, encodeCode(wire.CodeOverloaded))
		time.Sleep(2 * time.Second)

		traffic := getTraffic()
		require.Equal(t, []float64{48, 2, 1}, []float64{traffic.ReadsPerSecond, traffic.WritesPerSecond, traffic.ErrorsPerSecond})
		require.InDelta(t, 1200, traffic.P50Micros, 400, "within the histogram bucket of 1 ms")
		require.InDelta(t, 38_400, traffic.P99Micros, 12_800, "within the histogram bucket of 40 ms")
		require.Equal(t, traffic, getTraffic(), "an immediate second call shares the result")
		time.Sleep(time.Second)
		require.Equal(t, adminapi.Traffic{}, getTraffic())
	})
}

func TestUnknownMethodsAndCodesShareOneSeries(t *testing.T) {
	requests := NewRequests()
	for method := rpc.Method(len(clientMethods)); !wire.IsPeerMethod(method); method++ {
		requests.ObserveCall(method, false, encodeCode(wire.CodeInternal+wire.Code(method)), time.Millisecond)
	}
	requests.ObserveCall(rpc.Method(0), false, nil, time.Millisecond)
	require.Equal(t, 1, testutil.CollectAndCount(requests, "reelstore_requests_total"))
}

func BenchmarkObserveCall(b *testing.B) {
	requests, header := NewRequests(), encodeCode(wire.CodeOK)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			requests.ObserveCall(wire.MethodGet, false, header, 300*time.Microsecond)
		}
	})
}
