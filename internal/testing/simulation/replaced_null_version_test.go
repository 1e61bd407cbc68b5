package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (p *sitePair) setOriginVersioning(versioning routing.Versioning) {
	require.NoError(p.t, p.origin.setVersioning("e", mainBucket, versioning))
}

// rejectChunkCopies keeps the standby from copying an object of size bytes, which must be below object.ChunkSize.
func (p *sitePair) rejectChunkCopies(size int64) *interceptor {
	return p.origin.network.rejectMessages(matchStandby(), matchRequests(wire.MethodGetChunk), func(m *message) bool {
		return m.decodeRequest().(*wire.GetChunkRequest).Range.Length == size
	})
}

// replaceNullVersionSlowly puts a null version that the standby cannot copy, and leaves it time to copy the old one's tombstone.
func (p *sitePair) replaceNullVersionSlowly() {
	const size = 400000
	p.rejectChunkCopies(size)
	p.setOriginVersioning(routing.VersioningSuspended)
	p.addVersion(size)
	time.Sleep(3 * wire.MaxChangeWait)
}

// forcePromotion returns the time that the promotion reports.
func (p *sitePair) forcePromotion() (caughtUpAt time.Time) {
	p.origin.network.dropMessages(matchStandby())
	status, err := p.admin.ForcePromotion(p.t.Context(), mainBucket)
	require.NoError(p.t, err)
	return status.CaughtUpAt
}

// listVersionsCopiedBy returns the IDs of testKey's versions in the standby, which may lack the writes after caughtUpAt.
func (p *sitePair) listVersionsCopiedBy(caughtUpAt time.Time) (ids []object.Version) {
	versions, err := versionClient{p.standby.newClientVia(time.Second), mainBucket}.listVersionsSince(caughtUpAt, []string{testKey}, dispatch.ListOptions{})
	require.NoError(p.t, err)
	for _, version := range versions[testKey] {
		ids = append(ids, version.ID)
	}
	return ids
}

func TestForcedPromotionKeepsNoncurrentNullVersionWithoutItsReplacement(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		null := p.addVersion(100)
		p.setOriginVersioning(routing.VersioningEnabled)
		current := p.addVersion(100)
		p.waitForCatchUp()
		p.replaceNullVersionSlowly()
		require.Equal(p.t, []object.Version{current, null}, p.listVersionsCopiedBy(p.forcePromotion()))
	})
}

// A tombstone of the current version's row would not show until that version is archived.
func TestForcedPromotionKeepsCurrentNullVersionWithoutItsReplacement(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		null := p.addVersion(100)
		p.setOriginVersioning(routing.VersioningEnabled)
		p.waitForCatchUp()
		p.replaceNullVersionSlowly()
		caughtUpAt := p.forcePromotion()
		require.NoError(p.t, p.standby.setVersioning("e", mainBucket, routing.VersioningEnabled))
		later, err := versionClient{p.standby.newClientVia(time.Second), mainBucket}.addVersion(
			write{bucket: mainBucket, key: testKey, content: p.origin.contents.createContent(testKey, 100, false)})
		require.NoError(p.t, err)
		require.Equal(p.t, []object.Version{later, null}, p.listVersionsCopiedBy(caughtUpAt))
	})
}

// The origin replaces the null version while the standby copies the head that names it, so the standby never gets its row.
func TestStandbyReportsNoTimeAfterNullVersionThatItLacks(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		const headSize = 500000
		outage, headChunks := p.origin.network.rejectMessages(matchStandby()), p.rejectChunkCopies(headSize)
		rows := p.origin.network.rejectMessages(matchRowExport())
		p.addVersion(100)
		p.setOriginVersioning(routing.VersioningEnabled)
		p.addVersion(headSize)
		writtenAt := time.Now()
		outage.releaseMessages()
		p.origin.waitForCapture(headChunks)
		time.Sleep(2 * wire.MaxChangeWait)
		p.replaceNullVersionSlowly()
		rows.releaseMessages()
		headChunks.releaseMessages()
		time.Sleep(time.Minute)
		caughtUpAt := p.forcePromotion()
		require.Empty(p.t, p.listVersionsCopiedBy(caughtUpAt))
		require.Less(p.t, caughtUpAt, writtenAt)
	})
}
