package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// withdrawals are the commands that end a promotion, by the state that they leave.
var withdrawals = map[adminapi.StandbyState]func(*sitePair) error{
	adminapi.StandbyFollowing: func(p *sitePair) error {
		_, err := p.admin.AbortPromotion(p.t.Context(), mainBucket)
		return err
	},
	adminapi.StandbyDetached: func(p *sitePair) error { return p.admin.DetachBucket(p.t.Context(), mainBucket) },
}

// R23: the held message continues at once, before the worker polls its record.
func TestAcknowledgedWithdrawalPreventsHandover(t *testing.T) {
	steps := map[string]func(*sitePair) filter{
		"final round": func(p *sitePair) filter {
			return func(m *message) bool {
				return m.request.Method == wire.MethodWatch && m.response != nil && p.origin.getRole() == routing.RoleHandingOver
			}
		},
		"commit": func(*sitePair) filter { return matchHandover(adminapi.HandoverCommit, false) },
	}
	for state, withdraw := range withdrawals {
		for name, matchStep := range steps {
			t.Run(string(state)+"/"+name, func(t *testing.T) {
				runSitePair(t, func(p *sitePair) {
					step := p.origin.network.holdMessages(matchStep(p))
					p.startPromotion()
					p.origin.waitForCapture(step)
					require.NoError(p.t, withdraw(p))
					step.releaseMessages()
					time.Sleep(observationTime)
					require.Equal(p.t, routing.RolePrimary, p.origin.getRole())
					p.waitForState(state)
				})
			})
		}
	}
}

func TestWithdrawalDuringCommitFailsOrReportsPromotion(t *testing.T) {
	for state, withdraw := range withdrawals {
		t.Run(string(state), func(t *testing.T) {
			runSitePair(t, func(p *sitePair) {
				written := p.origin.putKey(testKey, 100)
				reply := p.origin.network.dropMessages(matchHandover(adminapi.HandoverCommit, true))
				p.startPromotion()
				p.origin.waitForCapture(reply)
				outage := p.origin.network.dropMessages(matchStandby())
				require.ErrorContains(p.t, withdraw(p), "may have committed")
				outage.releaseMessages()
				require.NoError(p.t, withdraw(p))
				require.Equal(p.t, routing.RolePrimary, p.standby.getRole())
				p.requireHandedOver(written)
			})
		})
	}
}

// R23: the worker polls its record during the final round, which ends that round with an error.
func TestInterruptedFinalRoundDoesNotOpenStandby(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		finalRound := p.origin.network.holdMessages(matchRequests(wire.MethodWatch), func(*message) bool { return p.origin.getRole() == routing.RoleHandingOver })
		p.startPromotion()
		p.origin.waitForCapture(finalRound)
		_, err := p.admin.AbortPromotion(p.t.Context(), mainBucket)
		require.NoError(p.t, err)
		time.Sleep(observationTime)
		finalRound.releaseMessages()
		written := p.origin.putKey(testKey, 100)
		require.Equal(p.t, routing.RoleStandby, p.standby.getRole())
		p.startPromotion()
		p.requireHandedOver(written)
	})
}

// handOverToOtherStandby commits a handover of the origin to a bucket of a third cluster.
func (p *sitePair) handOverToOtherStandby() {
	_, err := p.origin.newOperatorClient().HandOver(p.t.Context(), adminapi.HandoverRequest{Name: mainBucket, BucketID: p.origin.partitionID,
		Step: adminapi.HandoverForce, StandbyID: p.standby.partitionID + 1, Location: "the other standby"})
	require.NoError(p.t, err)
}

func TestSecondStandbyIsNotPromoted(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.handOverToOtherStandby()
		_, err := p.admin.PromoteBucket(p.t.Context(), adminapi.PromoteRequest{Name: mainBucket})
		require.ErrorContains(p.t, err, "handed over to the other standby")
		_, err = p.admin.ForcePromotion(p.t.Context(), mainBucket)
		require.ErrorContains(p.t, err, "handed over to the other standby")
		p.waitForStandby("its lag grows", func(standby *adminapi.Standby) bool { return standby.LagSeconds > 20 })

		require.NoError(p.t, p.origin.newOperatorClient().DetachBucket(p.t.Context(), mainBucket))
		_, err = p.admin.PromoteBucket(p.t.Context(), adminapi.PromoteRequest{Name: mainBucket})
		require.ErrorContains(p.t, err, "has been detached")

		p.standby.replicateMainBucket(p.t)
		p.startPromotion()
		p.requireHandedOver()
	})
}

// The worker of the earlier replication runs for up to a second longer, with the origin's earlier count of detachments.
func TestPromotionFollowsRepeatedReplicationAtOnce(t *testing.T) {
	for _, phase := range []time.Duration{0, 500 * time.Millisecond} {
		t.Run(phase.String(), func(t *testing.T) {
			runSitePair(t, func(p *sitePair) {
				p.handOverToOtherStandby()
				require.NoError(p.t, p.origin.newOperatorClient().DetachBucket(p.t.Context(), mainBucket))
				p.waitForCatchUp()
				time.Sleep(phase)
				p.standby.replicateMainBucket(p.t)
				p.startPromotion()
				p.requireHandedOver()
			})
		})
	}
}

func TestPendingPromotionEndsOnceOtherStandbyHasTakenOver(t *testing.T) {
	for name, isDetached := range map[string]bool{"handed over": false, "has been detached": true} {
		t.Run(name, func(t *testing.T) {
			runSitePair(t, func(p *sitePair) {
				fence := p.origin.network.holdMessages(matchHandover(adminapi.HandoverBegin, false))
				p.startPromotion()
				p.origin.waitForCapture(fence)
				if p.handOverToOtherStandby(); isDetached {
					require.NoError(p.t, p.origin.newOperatorClient().DetachBucket(p.t.Context(), mainBucket))
				}
				fence.releaseMessages()
				require.Contains(p.t, p.waitForState(adminapi.StandbyFollowing).PromotionError, name)
				require.Equal(p.t, isDetached, p.origin.getRole() == routing.RolePrimary)
			})
		})
	}
}

func TestSettingsWithoutEffectAreRefused(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		makePrivate := func(s *scenario) error {
			return s.getMachine("e").getNode().Admin.UpdateSettings(p.t.Context(), mainBucket, func(settings *routing.Settings) { settings.IsPublicRead = false })
		}
		require.Equal(p.t, wire.CodeWrongCluster, wire.GetCode(p.standby.setVersioning("e", mainBucket, routing.VersioningEnabled)))
		require.Equal(p.t, wire.CodeWrongCluster, wire.GetCode(makePrivate(p.standby)))
		quota := adminapi.QuotaRequest{Name: mainBucket, MaxObjects: new(int64(1000))}
		_, err := p.admin.SetQuota(p.t.Context(), quota)
		require.NoError(p.t, err)

		p.startPromotion()
		p.requireHandedOver()
		require.EqualValues(p.t, 1000, p.standby.getConfig().Settings.Quota.MaxObjects)
		require.NoError(p.t, makePrivate(p.standby))
		require.Equal(p.t, wire.CodeWrongCluster, wire.GetCode(makePrivate(p.origin)))
		_, err = p.origin.newOperatorClient().SetQuota(p.t.Context(), quota)
		require.Equal(p.t, wire.CodeWrongCluster, wire.GetCode(err))
	})
}

// One partition has no change after the cursor.
func TestWatchOfHandedOverOriginCatchesUp(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.origin.completeSplit(splitPoint, "dij")
		p.waitForCatchUp()
		cursor := p.waitForCatchUp().Cursor
		p.origin.putKey(testKey, 100)
		p.handOverToOtherStandby()
		var last watch.Batch
		err := watch.Run(p.t.Context(), p.origin.newClientVia(time.Second).dispatcher, watch.Options{Bucket: mainBucket, Cursor: cursor}, func(batch watch.Batch) error {
			last = batch
			return nil
		})
		require.Equal(p.t, wire.CodeWrongCluster, wire.GetCode(err))
		require.NotZero(p.t, last.CaughtUpAt)
	})
}
