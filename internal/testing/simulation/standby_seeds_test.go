package simulation

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var (
	handoverSeedCount = flag.Uint64("handover-seeds", 6, "the number of seeds of TestHandoverSeeds")
	uploadSeedCount   = flag.Uint64("handover-upload-seeds", 3, "the number of seeds of TestHandoverUploadSeeds")
	standbySeedCount  = flag.Uint64("standby-seeds", 6, "the number of seeds of TestStandbyVersionSeeds")
)

// Both clusters have their own seeded faults, moves and splits, and the link between them fails too. An operator promotes the
// standby meanwhile. Clients use the origin throughout, and the standby once it accepts writes. Every third seed has versioning.
func TestHandoverSeeds(t *testing.T) {
	for seed := range *handoverSeedCount {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			runTwoClusters(t, func(t *testing.T, setClusters func(origin, standby *cluster)) {
				origin, standby := newRun(seed+1, runOptions{splitRate: .5}), newRun(^seed, runOptions{splitRate: .5})
				setClusters(origin.cluster, standby.cluster)
				simulateHandover(t, origin, standby, seed%3 == 2, func(time.Time) {})
			})
		})
	}
}

// As TestHandoverSeeds, but an operator also aborts promotions, and a client starts uploads in the origin and calls Complete for half
// of them. Every upload with acknowledged parts must be completed by the new primary, and take effect once.
func TestHandoverUploadSeeds(t *testing.T) {
	for seed := range *uploadSeedCount {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			runTwoClusters(t, func(t *testing.T, setClusters func(origin, standby *cluster)) {
				origin, standby := newRun(seed+1, runOptions{splitRate: .5}), newRun(^seed, runOptions{splitRate: .5})
				origin.isUnfinalized, standby.isUnfinalized = false, false
				setClusters(origin.cluster, standby.cluster)
				var uploads []*upload
				stream := origin.random.deriveStream()
				simulateHandover(t, origin, standby, false, func(deadline time.Time) {
					var aborts sync.WaitGroup
					defer aborts.Wait()
					abortStream, gateway := stream.deriveStream(), origin.newClient(dispatch.Options{}, true)
					aborts.Go(func() {
						for sleepUntil(deadline, abortStream.drawUniform(origin.profile.duration/4)) {
							_, _ = standby.newOperatorClient().AbortPromotion(t.Context(), mainBucket) // The history shows two primaries.
						}
					})
					for sleepUntil(deadline, stream.drawUniform(time.Second)) {
						if started, err := gateway.startUpload(mainBucket, fmt.Sprint("upload-", len(uploads)%4), 1000); err == nil {
							if uploads = append(uploads, started); stream.drawEvent(.5) {
								_ = started.completeUpload(gateway) // It is repeated below.
							}
						}
					}
				})
				gateway := standby.newClient(dispatch.Options{}, true)
				for _, started := range uploads {
					require.NoError(t, waitUntil(progressTimeout, func() error { return started.completeUpload(gateway) }))
					require.NoError(t, waitUntil(progressTimeout, func() error {
						_, err := gateway.getObject(mainBucket, started.name.Key, dispatch.GetOptions{})
						return err
					}))
					started.recordOutcome()
				}
			})
		})
	}
}

// The origin has versioning and its seeded faults, and each step of a copy is delayed on its own. What a forced promotion
// would keep is checked throughout.
func TestStandbyVersionSeeds(t *testing.T) {
	for seed := range *standbySeedCount {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			runTwoClusters(t, func(t *testing.T, setClusters func(origin, standby *cluster)) {
				origin, standby := newRun(seed+1, runOptions{splitRate: .3}), newRun(^seed, runOptions{})
				setClusters(origin.cluster, standby.cluster)
				simulateDelayedCopies(t, origin, standby)
			})
		})
	}
}

func simulateDelayedCopies(t *testing.T, origin, standby *run) {
	origin.profile.duration, origin.profile.keyCount, origin.profile.clientInterval = 12*time.Second, min(origin.profile.keyCount, 2), 2*time.Second
	require.NoError(t, origin.setUpBuckets(mainBucket, scratchBucket))
	require.NoError(t, standby.setUpBuckets())
	standby.replicateMainBucket(t)

	deadline, versions := time.Now().Add(origin.profile.duration), &versionWorkload{run: origin, knownIDs: map[string][]object.Version{}}
	var actors sync.WaitGroup
	for range origin.profile.clientCount {
		runClient := versions.newMainBucketActor(origin)
		actors.Go(func() { runClient(deadline) })
	}
	stream := origin.random.deriveStream()
	actors.Go(func() { versions.changeMainVersioning(stream, deadline) })
	for _, step := range []filter{matchRequests(wire.MethodWatch), matchRequests(wire.MethodExport), matchRowExport(), matchRequests(wire.MethodGetChunk)} {
		stream := origin.random.deriveStream()
		actors.Go(func() {
			for sleepUntil(deadline, stream.drawUniform(time.Second)) {
				delay := origin.network.holdMessages(matchStandby(), step)
				sleepUntil(deadline, stream.drawUniform(3*time.Second))
				delay.releaseMessages()
			}
		})
	}
	origin.startDisturbances(&actors, deadline)
	admin, reader := standby.newOperatorClient(), versionClient{standby.newClient(dispatch.Options{}, false), mainBucket}
	for sleepUntil(deadline, 100*time.Millisecond) {
		_ = listCopiedVersions(admin, reader, time.Time{}) // The history holds the result.
	}
	origin.removeFaults()
	actors.Wait()

	require.NoError(t, waitUntil(progressTimeout, origin.advanceHealing))
	healedAt := time.Now()
	require.NoError(t, waitUntil(progressTimeout, func() error { return listCopiedVersions(admin, reader, healedAt) }))
}

func simulateHandover(t *testing.T, origin, standby *run, hasVersions bool, runOtherActors func(deadline time.Time)) {
	standby.profile.keyCount, standby.profile.duration = origin.profile.keyCount, origin.profile.duration
	require.NoError(t, origin.setUpBuckets(mainBucket, scratchBucket))
	require.NoError(t, standby.setUpBuckets(scratchBucket))
	standby.replicateMainBucket(t)

	deadline, stream, admin := time.Now().Add(origin.profile.duration), origin.random.deriveStream(), standby.newOperatorClient()
	var actors sync.WaitGroup
	newClient := func(r *run) func(deadline time.Time) { return newWorkload(r).runOperations }
	if hasVersions {
		versions, stream := &versionWorkload{run: origin, knownIDs: map[string][]object.Version{}}, origin.random.deriveStream()
		newClient = versions.newMainBucketActor
		actors.Go(func() { versions.changeMainVersioning(stream, deadline) })
	}
	for range origin.profile.clientCount {
		runClient := newClient(origin)
		actors.Go(func() { runClient(deadline) })
	}
	origin.startDisturbances(&actors, deadline)
	standby.startDisturbances(&actors, deadline)
	actors.Go(func() {
		for sleepUntil(deadline, stream.drawUniform(origin.profile.duration)) {
			outage := pickValue(stream, origin.network.dropMessages, origin.network.holdMessages, origin.network.rejectMessages)(matchStandby())
			time.AfterFunc(stream.drawHeavyTailed(maxMessageDelay), outage.releaseMessages)
		}
	})
	var promoted *adminapi.Standby
	promote := func() (err error) {
		ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
		defer cancel()
		if promoted, err = admin.PromoteBucket(ctx, adminapi.PromoteRequest{Name: mainBucket}); err == nil && promoted.State != adminapi.StandbyPromoted {
			err = fmt.Errorf("the standby is %+v", promoted)
		}
		return err
	}
	promotionDelay := origin.random.deriveStream().drawUniform(origin.profile.duration * 3 / 4)
	actors.Go(func() {
		if time.Sleep(promotionDelay); waitUntil(time.Until(deadline), promote) == nil {
			t.Log("promoted during the faults")
			newClient(standby)(deadline)
		}
	})
	actors.Go(func() { runOtherActors(deadline) })
	time.Sleep(time.Until(deadline) + time.Nanosecond)
	origin.removeFaults()
	standby.removeFaults()
	actors.Wait()

	require.NoError(t, waitUntil(progressTimeout, promote))
	require.Zero(t, promoted.Promotion.GapCount)
	require.NoError(t, waitUntil(progressTimeout, origin.advanceHealing))
	require.NoError(t, waitUntil(progressTimeout, standby.advanceHealing))
	require.Equal(t, routing.RoleHandedOver, origin.monitor.getNewestConfig(mainBucket).Settings.Site.Role)
	standby.newKeyCount.Store(max(origin.newKeyCount.Load(), standby.newKeyCount.Load()))
	if !hasVersions {
		require.NoError(t, standby.checkAvailability())
		return
	}
	require.NoError(t, waitUntil(maxMessageDelay, func() error {
		_, err := versionClient{standby.newClient(dispatch.Options{}, false), mainBucket}.readAllVersions(objectKeys)
		return err
	}))
}

// listCopiedVersions lists what a forced promotion would keep, if the standby reports that it has caught up after earliest. The history
// checker requires that the listing shows every write that was acknowledged before the reported time.
func listCopiedVersions(admin *adminapi.Client, reader versionClient, earliest time.Time) error {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	status, err := admin.GetStandby(ctx, mainBucket)
	if err != nil {
		return err
	} else if !status.CaughtUpAt.After(earliest) {
		return fmt.Errorf("the standby has not caught up since %v: %+v", earliest, status)
	}
	_, err = reader.listVersionsSince(status.CaughtUpAt, objectKeys, dispatch.ListOptions{})
	return err
}

// newMainBucketActor returns a client of the main bucket in the cluster of r.
func (w *versionWorkload) newMainBucketActor(r *run) func(deadline time.Time) {
	stream, client := r.random.deriveStream(), versionClient{r.newClient(dispatch.Options{}, true), mainBucket}
	return func(deadline time.Time) {
		for sleepUntil(deadline, stream.drawHeavyTailed(w.profile.clientInterval)) {
			w.runBurst(stream, client)
		}
	}
}

func (w *versionWorkload) changeMainVersioning(stream random, deadline time.Time) {
	for sleepUntil(deadline, stream.drawUniform(w.profile.duration/8)) {
		if w.setVersioning(pickValue(stream, w.names...), mainBucket, pickValue(stream, routing.VersioningEnabled, routing.VersioningEnabled, routing.VersioningSuspended)) == nil {
			w.isVersioned.Store(true)
		}
	}
}

// startDisturbances injects the faults and issues the commands of the seed until deadline.
func (r *run) startDisturbances(actors *sync.WaitGroup, deadline time.Time) {
	commander, injector := newOperator(r), newFaultInjector(r)
	r.monitor.setConfigCallback(func(config *routing.Config) {
		r.wakeClient()
		commander.reportConfig(config)
		injector.injectFaultAfter(config)
	})
	actors.Go(func() { commander.issueCommands(deadline) })
	actors.Go(func() { injector.injectFaults(deadline) })
}
