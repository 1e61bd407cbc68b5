# Overlapping copies lose a version in a forced promotion

**Open** at `b4a28aa5`. A standby's worker calls `prepareImport`, which archives the head that it holds, before `copyChunks`. If a concurrent copy of the same key stores version 2 meanwhile,
version 3 replaces it without archiving it. The origin's archive row repairs that when it arrives. A forced promotion before then loses version 2, although it was acknowledged 10 s before the reported time.
A pending delete of a version may be dropped by the same race; that is untested.

| Option | Result |
|---|---|
| Repeat `prepareImport` after `copyChunks` | Kept the version in 3 of 3 runs, but leaves a window. |
| Serialize the preparation and the import for each key, after `copyChunks` | Not built. It must also hold for two workers of one bucket. |

This test for `internal/testing/simulation` failed in 7 of 7 runs. With the two copies in sequence it passed 5 of 5.

```go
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
		acknowledgedAt := time.Now()
		time.Sleep(15 * time.Second)
		p.origin.network.dropMessages(matchRequests(wire.MethodExport), func(m *message) bool {
			return object.IsArchiveKey(m.decodeRequest().(*wire.ExportRequest).Key)
		})
		third := p.addVersion(500000)
		time.Sleep(2 * time.Second)
		secondChunks.releaseMessages()
		time.Sleep(15 * time.Second)
		require.Equal(p.t, []object.Version{second, first}, p.listStandbyVersions(), "before the third head arrives")
		thirdChunks.releaseMessages()
		time.Sleep(15 * time.Second)
		p.origin.network.dropMessages(matchStandby())
		status, err := p.admin.ForcePromotion(p.t.Context(), mainBucket)
		require.NoError(p.t, err)
		p.t.Logf("second acknowledged at %v; status %+v; promotion %+v", acknowledgedAt.UTC(), status, status.Promotion)
		require.Equal(p.t, []object.Version{third, second, first}, p.listStandbyVersions(), "after the forced promotion")
	})
}
```
