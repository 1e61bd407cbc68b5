package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// splitPoints are keys, common prefixes, and points within and between those, which are the hard cases of a listing (R16).
var splitPoints = []string{"n/2", "n/3", "n/5", "o", "p", "p/", "p/x", "p/xx", "p/y", "p0", "q", "r/", "r/s/", "r/s/t", "x"}

func (o *operator) addSplitCommands() {
	splitBucket := func(r random) { o.splitPartition(r, o.pickBucket(r)) }
	if o.profile.category == categorySplits { // A move excludes a split.
		o.commands = []func(random){o.moveBucket}
	}
	o.commands = append(o.commands, splitBucket, splitBucket, splitBucket)
	o.commands = append(o.commands, drawActions(o.random, .5, splitBucket, o.raceSplits, o.splitAndAbort, o.splitAndRecreate, o.splitAndRecreate,
		func(r random) { o.changeSettings(r, o.pickBucket(r)) })...)
	o.partitionCommands = drawActions(o.random, .6, o.splitPartition, o.splitChild, o.abortRandomSplit, o.moveRandomSource, o.moveChild,
		o.changeSettings, o.deleteScratchBucket)
}

// reportConfig does not block.
func (o *operator) reportConfig(config *routing.Config) {
	select {
	case o.chosenConfigs <- config:
	default:
	}
}

// issuePartitionCommands starts the first split, and then races commands against the steps that partitions take, most
// of which last only milliseconds.
func (o *operator) issuePartitionCommands(r random, deadline time.Time) {
	var commands sync.WaitGroup
	defer commands.Wait()
	issueCommand := func(command func(random, *routing.Config), config *routing.Config, delay time.Duration) {
		stream := r.deriveStream()
		commands.Go(func() {
			time.Sleep(delay)
			command(stream, config)
		})
	}
	issueCommand(o.splitPartition, o.monitor.getNewestConfig(mainBucket), r.drawHeavyTailed(time.Second))
	for end := time.After(time.Until(deadline)); ; {
		select {
		case config := <-o.chosenConfigs:
			if config.PartitionID != routing.SystemBucketID && r.drawEvent(o.profile.configCommandRate) {
				issueCommand(pickValue(r, o.partitionCommands...), config, r.drawHeavyTailed(50*time.Millisecond))
			}
		case <-end:
			return
		}
	}
}

// drawSplitPoint returns a point inside interval, or "" if there is none.
func drawSplitPoint(r random, interval routing.Interval) string {
	points := slices.Clone(splitPoints)
	for index := range points {
		points[index] = interval.ComputeRoutingKey(points[index]) // In a hashed bucket, some points are exactly the hash of a key.
	}
	if points = slices.DeleteFunc(points, func(point string) bool { return interval.ValidateSplitPoint(point) != nil }); len(points) == 0 {
		return ""
	}
	return pickValue(r, points...)
}

func (o *operator) splitPartition(r random, config *routing.Config) {
	point, spares := drawSplitPoint(r, config.Interval), o.drawDestinations(r, config)
	partitions := o.monitor.listPartitions(config.GetBucketID())
	if config.PartitionID == routing.SystemBucketID || point == "" || len(spares) < routing.CopyCount || len(partitions) >= o.profile.maxPartitionCount {
		return
	}
	via := pickValue(r, o.names...)
	_, err := o.startSplit(via, config.PartitionID, point, spares[:routing.CopyCount])
	o.trace.addEvent("operator: split of %v at %q to %v through %s: %v", config, point, spares[:routing.CopyCount], via, err)
	if err == nil && slices.ContainsFunc(o.monitor.listPartitions(config.GetBucketID()), func(other *routing.Config) bool {
		return other.PartitionID != config.PartitionID && other.GetSplitStep() != routing.SplitNone
	}) {
		o.monitor.countEvent("splits overlapped in one bucket")
	}
}

func (o *operator) splitChild(r random, config *routing.Config) {
	if child := config.GetCarriedChild(); child != nil {
		o.splitPartition(r, child)
	}
}

func (o *operator) moveChild(r random, config *routing.Config) {
	if child := config.GetCarriedChild(); child != nil {
		o.moveRandomSource(r, child)
	}
}

// raceSplits splits two partitions of the main bucket at once, which may be the same.
func (o *operator) raceSplits(r random) {
	var racers sync.WaitGroup
	for range 2 {
		stream := r.deriveStream()
		racers.Go(func() { o.splitPartition(stream, o.pickPartition(stream, mainBucket)) })
	}
	racers.Wait()
}

func (o *operator) abortRandomSplit(r random, config *routing.Config) {
	via := pickValue(r, o.names...)
	_, err := o.abortSplit(via, config.PartitionID)
	o.trace.addEvent("operator: abort of the split of %v through %s: %v", config, via, err)
}

// splitAndAbort sometimes splits again at once, while the first child's sources have yet to discard it.
func (o *operator) splitAndAbort(r random) {
	config := o.pickBucket(r)
	o.splitPartition(r, config)
	time.Sleep(r.drawHeavyTailed(200 * time.Millisecond))
	if o.abortRandomSplit(r, config); r.drawEvent(.5) {
		o.splitPartition(r, config)
	}
}

func (o *operator) splitAndRecreate(r random) {
	o.splitPartition(r, o.pickPartition(r, scratchBucket))
	time.Sleep(r.drawHeavyTailed(time.Second))
	o.recreateBucket(r)
}

// deleteScratchBucket may race another deletion. It leaves the creation to recreateBucket, or to the end of the run.
func (o *operator) deleteScratchBucket(r random, config *routing.Config) {
	if config.Name == scratchBucket {
		via := pickValue(r, o.names...)
		o.trace.addEvent("operator: deletion of %v through %s: %v", config, via, o.deleteBucket(via, config.GetBucketID()))
	}
}

// changeSettings makes the bucket public or private, and gives it a label by which the monitor recognizes the change.
func (o *operator) changeSettings(r random, config *routing.Config) {
	if config.PartitionID == routing.SystemBucketID {
		return
	}
	via, label, isPublic := pickValue(r, o.names...), fmt.Sprint("change ", o.settingsCount.Add(1)), r.drawEvent(.5)
	err := o.runCommand(via, func(ctx context.Context, running *node.Node) error {
		return running.Admin.UpdateSettings(ctx, config.Name, func(settings *routing.Settings) { settings.CORS, settings.IsPublicRead = label, isPublic })
	})
	o.trace.addEvent("operator: %s of the settings of %s to public %t through %s: %v", label, config.Name, isPublic, via, err)
	if err == nil {
		o.monitor.confirmSettings(label)
		o.wakeClient()
	}
}
