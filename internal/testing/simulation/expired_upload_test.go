package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// No source has the blob, as after its expiry.
func TestPutWhoseChunksAreGoneIsRefused(t *testing.T) {
	for name, fullNames := range map[string][]string{"all have space": nil, "one is full": {"c"}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				writer := s.newClientVia(10 * time.Second).dispatcher
				s.fillDisks(fullNames...)
				entry := &object.Entry{Key: testKey, Size: 1, Extents: []object.Extent{{Blob: object.BlobID{1}, Size: 1}}}
				_, err := writer.Write(s.t.Context(), mainBucket, entry, nil, dispatch.WriteOptions{})
				require.Equal(s.t, wire.CodeMissingChunk, wire.GetCode(err), "%v", err)
				s.requireRead(nil)
			})
		})
	}
}
