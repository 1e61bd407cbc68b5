package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R22
func TestStandbyFollowsOriginAndRefusesWriters(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.origin.putKey(testKey, 100)
		contents := []*content{p.origin.putKey(lowerKey, 100), p.origin.putKey("chunked", 2*object.ChunkSize+1)}
		p.waitForCatchUp()
		require.NoError(p.t, p.origin.newClientVia(time.Second).writeObject(write{bucket: mainBucket, key: testKey}))
		require.Equal(p.t, adminapi.StandbyFollowing, p.waitForCatchUp().State)
		p.standby.requireContents(contents...)
		p.standby.requireRead(nil)
		require.Contains(p.t, p.standby.requireWriteRefused(wire.CodeWrongCluster), "is a read-only standby of bucket main at a,b,c")
		err := p.standby.newClient(dispatch.Options{}, false).dispatcher.Import(p.t.Context(), mainBucket,
			wire.ImportRequest{BucketID: p.standby.partitionID, Entry: object.Entry{Key: lowerKey, IsTombstone: true, Version: object.Version{Timestamp: 1}}}, nil)
		require.Equal(p.t, wire.CodeDenied, wire.GetCode(err))
	})
}

func TestStandbyResumesAfterOutageWithoutCopyingAgain(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		for index := range 20 {
			p.origin.putKey(fmt.Sprint("early/", index), 1000)
		}
		p.waitForCatchUp()
		before := p.waitForCatchUp()
		outage := p.origin.network.dropMessages(matchStandby())
		late := p.origin.putKey(testKey, 1000)
		p.waitForStandby("it reports its lag", func(standby *adminapi.Standby) bool { return standby.LagSeconds > 30 && standby.Error != "" })
		for _, host := range p.standby.machines {
			host.crashProcess()
		}
		p.standby.healCluster()
		outage.releaseMessages()
		after := p.waitForCatchUp()
		p.standby.requireContents(late)
		require.Empty(p.t, after.Error)
		require.EqualValues(p.t, 1000, after.CopiedByteCount-before.CopiedByteCount)
	})
}

func TestOutageDoesNotRestartLargeObject(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		const size = 3 * object.ChunkSize
		outage := p.origin.network.dropMessages(matchStandby(), matchRequests(wire.MethodGetChunk), func(m *message) bool {
			return m.decodeRequest().(*wire.GetChunkRequest).Chunk.Index == 2
		})
		written := p.origin.putKey(testKey, size)
		p.waitForStandby("it reports the chunk", func(standby *adminapi.Standby) bool { return strings.Contains(standby.Error, testKey) })
		outage.releaseMessages()
		require.EqualValues(p.t, size, p.waitForCatchUp().CopiedByteCount)
		p.standby.requireContents(written)
	})
}

// R23
func TestHandoverOfSplitBucketsRefusesForUnderTwoSeconds(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.origin.completeSplit(splitPoint, "dij")
		p.standby.completeSplit("c", strings.Join(p.standby.listSpareNames()[:3], ""))
		contents := []*content{p.origin.putKey(lowerKey, 100), p.origin.putKey("e", 100), p.origin.putKey(testKey, 100)}
		p.startPromotion()
		promoted := p.requireHandedOver(contents...)
		require.Positive(p.t, promoted.Promotion.RefusalSeconds)
		require.Less(p.t, promoted.Promotion.RefusalSeconds, 1.0)
		require.Equal(p.t, adminapi.Promotion{VerifiedCount: 3, FenceCount: 1, RefusalSeconds: promoted.Promotion.RefusalSeconds}, promoted.Promotion)
	})
}

func TestHandoverCopiesWritesJustBeforeFence(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.origin.completeSplit(splitPoint, "dij")
		fence := p.origin.network.holdMessages(matchHandover(adminapi.HandoverBegin, false))
		p.startPromotion()
		p.origin.waitForCapture(fence)
		contents := []*content{p.origin.putKey(lowerKey, 100), p.origin.putKey(testKey, object.ChunkSize)}
		fence.releaseMessages()
		require.Equal(p.t, 1, p.requireHandedOver(contents...).Promotion.FenceCount)
	})
}

// If the fence admitted reads, this one would complete a value that the standby never receives.
func TestFenceRefusesReadAfterFinalRound(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.origin.completeSplit("z", "dij")
		first := p.origin.putOn("a", "b", "c")
		p.origin.writeOn(p.origin.newPut(testKey), "a")
		isolation := p.origin.network.rejectMessages(matchCrossing("a"))
		commit := p.origin.network.holdMessages(matchHandover(adminapi.HandoverCommit, false))
		p.startPromotion()
		p.origin.waitForCapture(commit)
		isolation.releaseMessages()
		p.origin.network.rejectMessages(matchCrossing("c"))
		p.origin.requireReadRefused("a")
		p.origin.requireWriteRefused(wire.CodeUnavailable)
		_, err := p.origin.newClientVia(100*time.Millisecond).listObjects(mainBucket, dispatch.ListOptions{Prefix: "z"})
		require.Equal(p.t, wire.CodeUnavailable, wire.GetCode(err))
		commit.releaseMessages()
		p.requireHandedOver(first)
	})
}

func TestTokenFromBeforeFenceStoresNothing(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		first, late := p.origin.putKey(testKey, 100), p.origin.newPut(testKey)
		late.delay = 5 * time.Second
		wait := startCall(func() error { return p.origin.newClientVia(time.Minute).writeObject(late) })
		p.startPromotion()
		require.Equal(p.t, wire.CodeWrongCluster, wire.GetCode(wait()))
		p.requireHandedOver(first)
	})
}

// The origin reopens and acknowledges a write, and is fenced again. The first commit must not succeed the second fence.
func TestLateCommitDoesNotSucceedLaterFence(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		commit := p.origin.network.holdMessages(matchHandover(adminapi.HandoverCommit, false))
		p.startPromotion()
		p.origin.waitForCapture(commit)
		commit.stopCapturing()
		fence := p.origin.network.holdMessages(matchHandover(adminapi.HandoverBegin, false))
		p.origin.waitForCapture(fence)
		require.Equal(p.t, routing.RolePrimary, p.origin.getRole())
		written := p.origin.putKey(testKey, 100)
		exports := p.origin.network.holdMessages(matchRequests(wire.MethodExport))
		fence.releaseMessages()
		p.origin.waitForCapture(exports)
		commit.releaseMessages()
		time.Sleep(commitTime)
		require.Equal(p.t, routing.RoleHandingOver, p.origin.getRole())
		exports.releaseMessages()
		p.requireHandedOver(written)
	})
}

func TestHandoverResumesAfterCrashAtEachStep(t *testing.T) {
	steps := map[string]func(*sitePair) *interceptor{
		"verification": func(p *sitePair) *interceptor {
			return p.origin.network.dropMessages(matchStandby(), matchRequests(wire.MethodList))
		},
		"fence proposed": func(p *sitePair) *interceptor {
			return p.origin.network.dropMessages(matchRoleProposal(routing.RoleHandingOver), matchReceiver("b", "c"))
		},
		"final round": func(p *sitePair) *interceptor {
			return p.origin.network.dropMessages(matchRequests(wire.MethodWatch), func(*message) bool { return p.origin.getRole() == routing.RoleHandingOver })
		},
		"commit proposed": func(p *sitePair) *interceptor {
			return p.origin.network.dropMessages(matchRoleProposal(routing.RoleHandedOver), matchReceiver("b", "c"))
		},
		"commit chosen": func(p *sitePair) *interceptor {
			return p.origin.network.dropMessages(matchHandover(adminapi.HandoverCommit, true))
		},
		"opening proposed": func(p *sitePair) *interceptor {
			return p.standby.network.dropMessages(matchRoleProposal(routing.RolePrimary), matchBucket(p.standby.partitionID))
		},
	}
	for name, interruptStep := range steps {
		for _, side := range []string{"standby", "origin"} {
			t.Run(name+"/"+side, func(t *testing.T) {
				runSitePair(t, func(p *sitePair) {
					written, crashed := p.origin.putKey(testKey, 100), p.origin.machines
					if side == "standby" {
						crashed = []*machine{p.findWorker()}
					}
					interruption := interruptStep(p)
					p.startPromotion()
					p.origin.waitForCapture(interruption)
					for _, host := range crashed {
						host.crashProcess()
					}
					interruption.releaseMessages()
					p.origin.healCluster()
					p.requireHandedOver(written)
				})
			})
		}
	}
}

func TestOriginReopensIfStandbyIsCutOff(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.origin.completeSplit(splitPoint, "dij")
		outage := p.origin.network.dropMessages(matchStandby(), func(*message) bool { return p.origin.getRole() == routing.RoleHandingOver })
		p.startPromotion()
		p.origin.waitForCapture(outage)
		p.origin.network.dropMessages(matchStandby())
		p.origin.waitForCondition("the origin reopens", func() bool { return p.origin.getRole() == routing.RolePrimary })
		contents := []*content{p.origin.putKey(lowerKey, 100), p.origin.putKey(testKey, 100)}
		p.standby.requireWriteRefused(wire.CodeWrongCluster)
		p.origin.healCluster()
		p.requireHandedOver(contents...)
	})
}

func TestSlowFinalRoundReopensOriginInTime(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		fence := p.origin.network.holdMessages(matchHandover(adminapi.HandoverBegin, false))
		p.startPromotion()
		p.origin.waitForCapture(fence)
		chunks := p.origin.network.holdMessages(matchStandby(), matchRequests(wire.MethodGetChunk))
		large := p.origin.putKey("large", object.ChunkSize)
		fence.releaseMessages()
		releasedAt := time.Now()
		p.origin.waitForCapture(chunks)
		written := p.origin.putKey(testKey, 100) // The client retries until the origin has reopened.
		require.Less(p.t, time.Since(releasedAt), adminapi.DefaultMaxRefusal)
		chunks.releaseMessages()
		require.Equal(p.t, 2, p.requireHandedOver(large, written).Promotion.FenceCount)
	})
}

func TestAbortedPromotionLeavesStandbyFollowing(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		listing := p.origin.network.holdMessages(matchStandby(), matchRequests(wire.MethodList))
		p.startPromotion()
		p.origin.waitForCapture(listing)
		_, err := p.admin.AbortPromotion(p.t.Context(), mainBucket)
		require.NoError(p.t, err)
		written := p.origin.putKey(testKey, 100)
		require.Equal(p.t, adminapi.StandbyFollowing, p.waitForCatchUp().State)
		listing.releaseMessages()
		time.Sleep(observationTime)
		p.origin.requireContents(written)
		p.standby.requireWriteRefused(wire.CodeWrongCluster)
	})
}

// replaceStandbyEntry replaces the entry of key in every copy of the standby, bypassing the version order. A nil entry leaves none.
func (p *sitePair) replaceStandbyEntry(key string, entry *object.Entry) {
	for _, source := range p.standby.getConfig().Sources {
		p.standby.removeEntry(source.Address, key)
		if entry != nil {
			require.NoError(p.t, p.standby.getReplica(source.Address).Apply(p.standby.getConfig().Version, replica.Item{Entry: entry}))
		}
	}
}

func TestVerificationCopiesMissingKeyAndRefusesUnknownOne(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		written := p.origin.putKey(testKey, 100)
		p.waitForCatchUp()
		p.waitForCatchUp()
		p.replaceStandbyEntry("unknown", &object.Entry{Key: "unknown", Version: object.Version{Timestamp: 1}})
		p.startPromotion()
		_, err := p.admin.WaitForPromotion(p.t.Context(), mainBucket, func(*adminapi.Standby) {})
		require.ErrorContains(p.t, err, `key "unknown" has version`)
		require.Equal(p.t, routing.RolePrimary, p.origin.getRole())

		p.replaceStandbyEntry("unknown", nil)
		p.replaceStandbyEntry(testKey, nil)
		p.startPromotion()
		require.EqualValues(p.t, 1, p.requireHandedOver(written).Promotion.GapCount)
	})
}

func TestForcedPromotionReportsLossAndFencesReturningOrigin(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.origin.completeSplit(splitPoint, "dij")
		kept := p.origin.putKey("kept", 100)
		p.waitForCatchUp()
		p.waitForCatchUp()
		outage := p.origin.network.dropMessages(matchStandby())
		lostAt := time.Now()
		p.origin.putKey("b-lost", 100)
		p.origin.putKey("lost", 100)
		_, err := p.admin.PromoteBucket(p.t.Context(), adminapi.PromoteRequest{Name: mainBucket})
		require.ErrorContains(p.t, err, "use --force")
		forced, err := p.admin.ForcePromotion(p.t.Context(), mainBucket)
		require.NoError(p.t, err)
		require.Equal(p.t, adminapi.StandbyForced, forced.State)
		require.True(p.t, forced.IsOriginUnfenced)
		require.WithinRange(p.t, forced.CaughtUpAt, lostAt.Add(-2*wire.MaxChangeWait), lostAt)
		p.standby.requireContents(kept, p.standby.putKey(testKey, 100))

		outage.releaseMessages()
		p.waitForStandby("the origin is fenced", func(standby *adminapi.Standby) bool {
			return standby.State == adminapi.StandbyForced && !standby.IsOriginUnfenced
		})
		p.origin.requireWriteRefused(wire.CodeWrongCluster)
		var lostKeys []string
		err = watch.Run(p.t.Context(), p.origin.newClientVia(time.Second).dispatcher, watch.Options{Bucket: mainBucket, Cursor: forced.Cursor}, func(batch watch.Batch) error {
			for _, change := range batch.Changes {
				lostKeys = append(lostKeys, change.Key)
			}
			return nil
		})
		require.Equal(p.t, wire.CodeWrongCluster, wire.GetCode(err))
		require.ElementsMatch(p.t, []string{"b-lost", "lost"}, lostKeys)

		require.NoError(p.t, p.origin.newOperatorClient().DetachBucket(p.t.Context(), mainBucket))
		_, err = p.origin.newClientVia(time.Second).getObject(mainBucket, "lost", dispatch.GetOptions{})
		require.NoError(p.t, err)
	})
}

// One source alone holds a copied entry, and a further copy is delayed. Neither may replace a write of the promoted bucket.
func TestLateCopyReplacesNoWriteAfterForcedPromotion(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.standby.network.dropMessages(matchRequests(wire.MethodAnnounce), func(m *message) bool { return p.standby.getConfig().FindSource(routing.NodeID(m.to)) != nil })
		config := p.standby.getConfig()
		holder := config.Sources[0].Address
		p.origin.network.dropMessages(matchStandby())
		// No version of an origin of generation 0 is higher.
		late := &object.Entry{Key: testKey, IsTombstone: true, Version: object.GetUpgradeBase(1<<64-1, 0).GetSuccessor()}
		require.NoError(p.t, p.standby.getReplica(holder).Apply(config.Version, replica.Item{Entry: late}))
		isolation := p.standby.network.rejectMessages(matchCrossing(holder), matchBucket(config.PartitionID))
		_, err := p.admin.ForcePromotion(p.t.Context(), mainBucket)
		require.NoError(p.t, err)
		written := p.standby.newPut(testKey)
		require.NoError(p.t, p.standby.newClientVia(time.Second, config.Sources[1].Address).writeObject(written))
		isolation.releaseMessages()
		p.standby.healCluster()
		p.standby.requireContents(written.content)

		err = p.standby.newClientVia(time.Second).dispatcher.Import(p.t.Context(), mainBucket,
			wire.ImportRequest{BucketID: config.PartitionID, Entry: object.Entry{Key: lowerKey, Version: late.Version}}, nil)
		require.Equal(p.t, wire.CodePreconditionFailed, wire.GetCode(err))
	})
}

func TestForcedRecoveryOfOriginStopsStandby(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.origin.putKey(testKey, 100)
		p.waitForCatchUp()
		p.origin.crashMachines("b", "c")
		_, err := p.origin.forceRecover("a", p.origin.partitionID, "a", []string{"d", "e"}, "b", "c")
		require.NoError(p.t, err)
		p.waitForStandby("it stops", func(standby *adminapi.Standby) bool { return strings.Contains(standby.Error, "forced recovery") })
		p.startPromotion()
		_, err = p.admin.WaitForPromotion(p.t.Context(), mainBucket, func(*adminapi.Standby) {})
		require.ErrorContains(p.t, err, "forced recovery")
	})
}

func TestForcedRecoveryOfStandbyRestartsCopy(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		written := p.origin.putKey(testKey, 100)
		p.waitForCatchUp()
		p.waitForCatchUp()
		p.replaceStandbyEntry(testKey, nil) // As if the survivor had missed it.
		sources := slices.Clone(p.standby.getConfig().Sources)
		slices.SortFunc(sources, func(first, second routing.Source) int { return strings.Compare(second.Address, first.Address) })
		p.standby.network.rejectMessages(matchBucket(p.standby.partitionID), matchReceiver(sources[1].Address, sources[2].Address))
		_, err := p.standby.forceRecover(sources[0].Address, p.standby.partitionID, sources[0].Address, p.standby.listSpareNames()[:2], sources[1].NodeID, sources[2].NodeID)
		require.NoError(p.t, err)
		p.waitForCatchUp()
		p.waitForCatchUp()
		p.standby.requireContents(written)
	})
}

func TestDetachedStandbyAcceptsWritesBesideOrigin(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		written := p.origin.putKey("copied", 100)
		p.waitForCatchUp()
		require.NoError(p.t, p.admin.DetachBucket(p.t.Context(), mainBucket))
		p.standby.requireContents(written, p.standby.putKey(testKey, 100))
		p.origin.putKey("later", 100)
		p.standby.waitForCheck(func() error {
			ctx, cancel := context.WithTimeout(p.t.Context(), commandTimeout)
			defer cancel()
			status, err := p.admin.GetStatus(ctx, adminapi.StatusRequest{})
			if err == nil && len(status.Standbys) > 0 {
				err = fmt.Errorf("the status lists %+v", status.Standbys)
			}
			return err
		})
		p.waitForState(adminapi.StandbyDetached)
		_, err := p.standby.newClientVia(time.Second).dispatcher.Get(p.t.Context(), mainBucket, "later", dispatch.GetOptions{})
		require.Equal(p.t, wire.CodeNotFound, wire.GetCode(err))
	})
}

// Until its majority has the fence, a partition still acknowledges writes.
func TestHandoverWaitsForFenceOfEveryPartition(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		childID := p.origin.completeSplit(splitPoint, "dij")
		adoption := p.origin.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchBucket(childID))
		p.startPromotion()
		p.origin.waitForCapture(adoption)
		time.Sleep(time.Second)
		written := p.origin.putKey(testKey, 100)
		require.Equal(p.t, routing.RoleStandby, p.standby.getRole())
		adoption.releaseMessages()
		p.requireHandedOver(written)
	})
}

// addVersion returns the ID of a new version of testKey with size bytes, or of a delete marker if size is 0.
func (p *sitePair) addVersion(size int) object.Version {
	added := write{bucket: mainBucket, key: testKey}
	if size > 0 {
		added.content = p.origin.contents.createContent(testKey, size, false)
	}
	id, err := versionClient{p.origin.newClientVia(time.Second), mainBucket}.addVersion(added)
	require.NoError(p.t, err)
	return id
}

// listStandbyVersions reads all versions of testKey in the standby, and returns their IDs.
func (p *sitePair) listStandbyVersions() (ids []object.Version) {
	reader := versionClient{p.standby.newClientVia(time.Second), mainBucket}
	versions, err := reader.readAllVersions([]string{testKey})
	require.NoError(p.t, err)
	for _, version := range versions[testKey] {
		ids = append(ids, version.ID)
	}
	return ids
}

func TestHandoverKeepsEveryVersion(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		outage := p.origin.network.rejectMessages(matchStandby())
		null := p.addVersion(100)
		require.NoError(p.t, p.origin.setVersioning("e", mainBucket, routing.VersioningEnabled))
		chunked, marker, removed := p.addVersion(object.ChunkSize), p.addVersion(0), p.addVersion(100)
		current := p.addVersion(100)
		outage.releaseMessages()
		p.waitForCatchUp()
		require.Equal(p.t, []object.Version{current, removed, marker, chunked, null}, p.listStandbyVersions())
		writer := versionClient{p.origin.newClientVia(time.Second), mainBucket}
		require.NoError(p.t, errors.Join(writer.removeVersion(testKey, removed), writer.tagVersion(testKey, chunked, "kept=true")))
		err := p.standby.newClientVia(time.Second).dispatcher.RemoveVersion(p.t.Context(), mainBucket, testKey, object.FormatVersionID(testKey, current))
		require.Equal(p.t, wire.CodeWrongCluster, wire.GetCode(err))
		p.waitForCatchUp()
		p.waitForCatchUp()
		p.replaceStandbyEntry(object.FormatArchiveKey(testKey, marker), nil)

		p.startPromotion()
		require.EqualValues(p.t, 1, p.waitForState(adminapi.StandbyPromoted).Promotion.GapCount)
		promotedWriter := versionClient{p.standby.newClientVia(time.Second), mainBucket}
		added, err := promotedWriter.addVersion(p.standby.newPut(testKey))
		require.NoError(p.t, err)
		require.Equal(p.t, []object.Version{added, current, marker, chunked, null}, p.listStandbyVersions())
	})
}

func TestHandoverAdoptsLifecycleRules(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.origin.setRules(lifecycle.Rule{ID: "old-versions", NoncurrentDays: 30})
		p.waitForCatchUp()
		require.Empty(p.t, p.standby.getConfig().Settings.Lifecycle)
		p.startPromotion()
		p.waitForState(adminapi.StandbyPromoted)
		require.Contains(p.t, p.standby.getConfig().Settings.Lifecycle, "old-versions")
	})
}

// The delete marker arrives, and the origin is lost before the archive row has.
func TestForcedPromotionKeepsVersionThatWasCurrent(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		require.NoError(p.t, p.origin.setVersioning("e", mainBucket, routing.VersioningEnabled))
		first := p.addVersion(object.ChunkSize)
		p.waitForCatchUp()
		second := p.addVersion(object.ChunkSize)
		require.EqualValues(p.t, 2*object.ChunkSize, p.waitForCatchUp().CopiedByteCount, "the archived version was copied again")
		rows := p.origin.network.dropMessages(matchRowExport())
		marker := p.addVersion(0)
		p.origin.waitForCapture(rows)
		time.Sleep(time.Second)
		p.origin.network.dropMessages(matchStandby())
		_, err := p.admin.ForcePromotion(p.t.Context(), mainBucket)
		require.NoError(p.t, err)
		require.Equal(p.t, []object.Version{marker, second, first}, p.listStandbyVersions())
	})
}

// The survivor has missed the whole handover. The directory has not.
func TestForcedRecoveryDoesNotReopenHandedOverOrigin(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		written := p.origin.putKey(testKey, 100)
		p.waitForCatchUp()
		isolation := p.origin.network.rejectMessages(matchCrossing("a"))
		p.startPromotion()
		p.requireHandedOver(written)
		p.origin.crashMachines("b", "c")
		isolation.releaseMessages()
		forced, err := p.origin.forceRecover("a", p.origin.partitionID, "a", []string{"d", "e"}, "b", "c")
		require.NoError(p.t, err)
		require.Equal(p.t, routing.RoleHandedOver, forced.Settings.Site.Role)
	})
}
