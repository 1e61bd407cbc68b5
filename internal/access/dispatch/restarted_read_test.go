package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestTimeoutBoundsReadBesidePacedDownload(t *testing.T) {
	runWithLink(t, 100e3, func(t *testing.T, cluster *fakeCluster, _ *limitedLink, dispatcher *Dispatcher) {
		cluster.script = func(sent sentRequest) scriptedAnswer { return scriptedAnswer{isSilent: sent.Method == wire.MethodGet} }
		entry, err := uploadBytes(t.Context(), dispatcher, make([]byte, 8*object.ChunkSize))
		require.NoError(t, err)
		go func() {
			_, err := downloadRange(t, dispatcher, entry, object.Range{})
			assert.NoError(t, err)
		}()
		for _, isHeadOnly := range []bool{true, false} {
			start := time.Now()
			_, err = dispatcher.Get(t.Context(), testBucket, "key", GetOptions{IsHeadOnly: isHeadOnly})
			require.Equal(t, wire.CodeUnavailable, wire.GetCode(err))
			require.LessOrEqual(t, time.Since(start), DefaultTimeout)
		}
	})
}

// slowResponseLink reports every ordinary connection as slow.
type slowResponseLink struct{ *limitedLink }

func (slowResponseLink) DropSlowResponses() bool { return true }

func TestRestartedReadFreesItsWindowSlot(t *testing.T) {
	runWithLink(t, 1e9, func(t *testing.T, cluster *fakeCluster, link *limitedLink, _ *Dispatcher) {
		dispatcher := New(Options{Transport: slowResponseLink{link}, Seeds: []string{"h"}})
		measureGet(t, dispatcher)
		cluster.script = func(sent sentRequest) scriptedAnswer {
			return scriptedAnswer{isSilent: sent.Method == wire.MethodGet && !sent.IsBulk}
		}
		require.GreaterOrEqual(t, measureGet(t, dispatcher), DefaultTimeout)
		require.Zero(t, dispatcher.findKeyRoute(testBucket, "key").partition.window.inFlightCount)
	})
}
