package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

// Disk format 1 stored the clock's nanoseconds unchanged. These end like the mark of an ambiguous date.
func TestFirstWriteInFormat1HasUnambiguousDate(t *testing.T) {
	for name, isConditional := range map[string]bool{"put": false, "conditional creation": true} {
		t.Run(name, func(t *testing.T) {
			s := startGatewayScenario(t)
			require.NoError(t, s.clearEpoch(s.partitionID))
			owner, g := s.createKey(mainBucket, adminapi.RightAdmin), s.startGateway("g")
			// The clock of the write is ahead, so that the overwrite below has no later time than the reported one.
			stored := &object.Entry{Key: testKey, ModifiedAt: time.Now().Add(10*time.Minute).Truncate(time.Second).UnixNano() + 123_456_999}
			if stored.Version = (object.Version{Timestamp: uint64(stored.ModifiedAt), OperationID: 1}); isConditional {
				stored.Version, stored.WriterID = object.Version{CASCount: 1}, 1
			}
			for _, name := range []string{"a", "b", "c"} {
				require.NoError(t, s.getReplica(name).Apply(s.getConfig().Version, replica.Item{Entry: stored}))
			}
			reported := formatHTTPDate(stored, time.Second)
			g.assertStatus(http.StatusOK, owner, http.MethodGet, objectPath, "If-Unmodified-Since", reported)
			g.assertStatus(http.StatusNotModified, owner, http.MethodGet, objectPath, "If-Modified-Since", reported)
			// In disk format 2, the stored date may be that of earlier content too.
			g.assertStatus(http.StatusPreconditionFailed, owner, http.MethodGet, objectPath, "If-Unmodified-Since", formatHTTPDate(stored, 0))

			for _, name := range s.names {
				s.getMachine(name).clockOffset.Store(stored.GetReportedTime() - time.Now().UnixNano())
			}
			require.Equal(t, reported, formatHTTPDate(s.writeUnrecordedEntry("a", false), 0), "the overwrite is in the reported second")
			g.assertStatus(http.StatusOK, owner, http.MethodGet, objectPath, "If-Modified-Since", reported)
			g.assertStatus(http.StatusPreconditionFailed, owner, http.MethodGet, objectPath, "If-Unmodified-Since", reported)
		})
	}
}
