package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// loseOverwrite writes testKey through a while c is down, and then forces a recovery from c. It returns the time of that write.
func (s *scenario) loseOverwrite() *object.Entry {
	s.waitForCondition("c holds the key", func() bool {
		stored, err := s.getReplica("c").GetEntry(s.getConfig().Version, testKey)
		return err == nil && stored.IsLive()
	})
	s.crashMachines("c")
	lost := s.writeUnrecordedEntry("a", false)
	s.crashMachines("a", "b")
	s.startMachines("c")
	s.waitForCheck(func() error { return s.forceRecovery("c", "d", "e") })
	s.waitForSources("cde")
	s.waitForCondition("every source has installed that config", func() bool {
		return !slices.ContainsFunc([]string{"c", "d", "e"}, func(name string) bool { return s.getReplica(name).GetConfig().Version < s.getConfig().Version })
	})
	return lost
}

func formatHTTPDate(entry *object.Entry, offset time.Duration) string {
	return time.Unix(0, entry.ModifiedAt).Add(offset).UTC().Format(http.TimeFormat)
}

func TestDateOfLostWriteDoesNotValidateKeptObject(t *testing.T) {
	s := startGatewayScenario(t)
	owner := s.createKey(mainBucket, adminapi.RightAdmin)
	kept, stale := s.writeUnrecordedEntry("c", false), s.startGateway("g")
	stale.assertStatus(http.StatusNotModified, owner, http.MethodGet, objectPath, "If-Modified-Since", formatHTTPDate(kept, time.Minute))
	s.skewDates("a", time.Minute)
	lostDate := formatHTTPDate(s.loseOverwrite(), 0)
	s.moveSource("d", "f") // Replaces the move record of the recovery.
	for _, g := range []gateway{stale, s.startGateway("c")} {
		g.assertStatus(http.StatusOK, owner, http.MethodGet, objectPath, "If-Modified-Since", lostDate)
		for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
			g.assertStatus(http.StatusPreconditionFailed, owner, method, objectPath, "If-Unmodified-Since", lostDate)
		}
		g.assertStatus(http.StatusNotModified, owner, http.MethodGet, objectPath, "If-Modified-Since", formatHTTPDate(kept, time.Hour))
	}
	later := s.writeUnrecordedEntry("c", false)
	stale.assertStatus(http.StatusNotModified, owner, http.MethodGet, objectPath, "If-Modified-Since", formatHTTPDate(later, time.Second))
}

func TestDateOfLostWriteDoesNotValidateKeptObjectOfSameSecond(t *testing.T) {
	s := startGatewayScenario(t)
	owner := s.createKey(mainBucket, adminapi.RightAdmin)
	kept, g := s.writeUnrecordedEntry("c", false), s.startGateway("g")
	lostDate := formatHTTPDate(kept, 0) // No node knows the lost write, so it may have any date from this one on.
	g.assertStatus(http.StatusNotModified, owner, http.MethodGet, objectPath, "If-Modified-Since", lostDate)
	// The object is empty, so a range that applies is not satisfiable.
	g.assertStatus(http.StatusRequestedRangeNotSatisfiable, owner, http.MethodGet, objectPath, "Range", "bytes=0-0", "If-Range", lostDate)
	s.loseOverwrite()
	g.assertStatus(http.StatusOK, owner, http.MethodGet, objectPath, "If-Modified-Since", lostDate)
	g.assertStatus(http.StatusOK, owner, http.MethodGet, objectPath, "Range", "bytes=0-0", "If-Range", lostDate)
	g.assertStatus(http.StatusPreconditionFailed, owner, http.MethodPut, objectPath, "If-Unmodified-Since", lostDate)
	g.assertStatus(http.StatusPreconditionFailed, owner, http.MethodDelete, objectPath, "X-Amz-If-Match-Last-Modified-Time", lostDate)
	g.assertStatus(http.StatusNotModified, owner, http.MethodGet, objectPath, "If-None-Match", kept.GetETag())
}
