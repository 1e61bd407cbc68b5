package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Two copies of one key overlap. The later one has read the held head before the earlier one stores its own.
func TestOverlappingCopiesKeepCopiedVersion(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		require.NoError(p.t, p.origin.setVersioning("e", mainBucket, routing.VersioningEnabled))
		first := p.addVersion(100)
		p.waitForCatchUp()
		matchSize := func(size int64) filter {
			return func(m *message) bool { return m.decodeRequest().(*wire.GetChunkRequest).Range.Length == size }
		}
		secondChunks := p.origin.network.rejectMessages(matchStandby(), matchRequests(wire.MethodGetChunk), matchSize(400000))
		thirdChunks := p.origin.network.rejectMessages(matchStandby(), matchRequests(wire.MethodGetChunk), matchSize(500000))
		second := p.addVersion(400000)
		time.Sleep(15 * time.Second)
		p.origin.network.dropMessages(matchRowExport())
		third := p.addVersion(500000)
		time.Sleep(2 * time.Second)
		secondChunks.releaseMessages()
		time.Sleep(15 * time.Second)
		held, err := p.standby.newClientVia(time.Second).dispatcher.Export(p.t.Context(), mainBucket, wire.ExportRequest{BucketID: p.standby.partitionID, Key: testKey})
		require.NoError(p.t, err)
		require.Equal(p.t, second, held.Entry.Version, "before the third head arrives")
		thirdChunks.releaseMessages()
		time.Sleep(15 * time.Second)
		p.origin.network.dropMessages(matchStandby())
		_, err = p.admin.ForcePromotion(p.t.Context(), mainBucket)
		require.NoError(p.t, err)
		require.Equal(p.t, []object.Version{third, second, first}, p.listStandbyVersions(), "after the forced promotion")
	})
}

// skipHead makes the standby report that it has caught up after change, although its copy of testKey has read the head of a later put with versioning.
// The watch delivers nothing after change, and the standby is then promoted by force.
func (p *sitePair) skipHead(change func()) (later object.Version) {
	exports := p.origin.network.rejectMessages(matchStandby(), matchRequests(wire.MethodExport))
	change()
	changedAt := time.Now()
	time.Sleep(2 * wire.MaxChangeWait)
	p.origin.network.dropMessages(matchStandby(), matchRequests(wire.MethodWatch))
	require.NoError(p.t, p.origin.setVersioning("e", mainBucket, routing.VersioningEnabled))
	later = p.addVersion(100)
	exports.releaseMessages()
	p.waitForStandby("it reports the change as copied", func(standby *adminapi.Standby) bool { return standby.CaughtUpAt.After(changedAt) })
	p.origin.network.dropMessages(matchStandby())
	_, err := p.admin.ForcePromotion(p.t.Context(), mainBucket)
	require.NoError(p.t, err)
	return later
}

func TestForcedPromotionKeepsVersionOfSkippedHead(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		require.NoError(p.t, p.origin.setVersioning("e", mainBucket, routing.VersioningEnabled))
		first := p.addVersion(100)
		p.waitForCatchUp()
		var second object.Version
		third := p.skipHead(func() { second = p.addVersion(object.ChunkSize) })
		require.Equal(p.t, []object.Version{third, second, first}, p.listStandbyVersions())
	})
}

// removeVersionButKeepRow deletes the version id of testKey as if its coordinator had stored the row's tombstone on no source.
func (s *scenario) removeVersionButKeepRow(id object.Version) {
	client, rowKey := s.newClientVia(time.Second), object.FormatArchiveKey(testKey, id)
	row, err := client.dispatcher.Export(s.t.Context(), mainBucket, wire.ExportRequest{BucketID: s.partitionID, Key: rowKey})
	require.NoError(s.t, err)
	require.NoError(s.t, versionClient{client, mainBucket}.removeVersion(testKey, id))
	time.Sleep(commitTime)
	for _, source := range s.getConfig().Sources {
		s.removeEntry(source.Address, rowKey)
		require.NoError(s.t, s.getReplica(source.Address).Apply(s.getConfig().Version, replica.Item{Entry: &row.Entry, Body: row.Body}))
	}
}

// The origin's coordinator acknowledges the delete without its row's tombstone, so only the skipped head shows it.
func TestForcedPromotionKeepsPendingDeleteOfSkippedHead(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		require.NoError(p.t, p.origin.setVersioning("e", mainBucket, routing.VersioningEnabled))
		first, second := p.addVersion(100), p.addVersion(100)
		p.waitForCatchUp()
		third := p.skipHead(func() {
			defer p.origin.network.rejectMessages(matchStandby()).releaseMessages()
			p.origin.removeVersionButKeepRow(first)
		})
		require.Equal(p.t, []object.Version{third, second}, p.listStandbyVersions())
	})
}

func TestForcedPromotionKeepsTagsOfSkippedHead(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		require.NoError(p.t, p.origin.setVersioning("e", mainBucket, routing.VersioningEnabled))
		first := p.addVersion(100)
		p.waitForCatchUp()
		p.skipHead(func() {
			require.NoError(p.t, versionClient{p.origin.newClientVia(time.Second), mainBucket}.tagVersion(testKey, first, "kept=true"))
		})
		found, err := p.standby.newClientVia(time.Second).dispatcher.GetVersion(p.t.Context(), mainBucket, testKey, wire.VersionSelector{ID: first}, dispatch.GetOptions{})
		require.NoError(p.t, err)
		require.Equal(p.t, "kept=true", found.Entry.GetAttribute(object.TagsAttribute))
	})
}

// The standby learns of the versioning only from the head that it copies.
func TestForcedPromotionKeepsNullVersionOfSkippedHead(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		var null object.Version
		later := p.skipHead(func() { null = p.addVersion(100) })
		require.Equal(p.t, []object.Version{later, null}, p.listStandbyVersions())
	})
}
