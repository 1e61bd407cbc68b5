package simulation

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// operator draws the commands of one seed. Commands overlap, and each goes to a random node.
type operator struct {
	*run
	random   random
	client   *client
	commands []func(random)
	// chosenConfigs passes a config to issueCommands, which then issues one of partitionCommands on that partition.
	chosenConfigs     chan *routing.Config
	partitionCommands []func(random, *routing.Config)
	settingsCount     atomic.Int64
	// recreationLock keeps one deletion and creation from ending the protection of another's creation.
	recreationLock chan struct{}
}

func newOperator(r *run) *operator {
	o := &operator{run: r, random: r.random.deriveStream(), client: r.newClient(dispatch.Options{}, false), recreationLock: make(chan struct{}, 1),
		chosenConfigs: make(chan *routing.Config, 1)}
	o.commands = drawActions(o.random, .6, o.moveBucket, o.moveBucket, o.moveBucket, o.raceMoves, o.moveAndAbort, o.recreateBucket, o.confirmRandomDisk)
	if r.profile.category != categoryMixed {
		o.commands = append(o.commands, o.moveBucket, o.moveBucket)
	}
	if r.profile.hasSplits {
		o.addSplitCommands()
	}
	return o
}

func (o *operator) issueCommands(deadline time.Time) {
	var commands sync.WaitGroup
	if o.profile.hasSplits {
		stream := o.random.deriveStream()
		commands.Go(func() { o.issuePartitionCommands(stream, deadline) })
	}
	for sleepUntil(deadline, o.random.drawUniform(o.profile.commandInterval*4/3)) {
		command, stream := pickValue(o.random, o.commands...), o.random.deriveStream()
		commands.Go(func() { command(stream) })
	}
	commands.Wait()
}

func (o *operator) pickBucket(r random) *routing.Config {
	if r.drawEvent(o.profile.systemMoveRate) {
		return o.monitor.getNewestConfig(routing.SystemBucketName)
	}
	if o.profile.hasVersions && r.drawEvent(.7) {
		return o.pickPartition(r, versionsBucket)
	}
	return o.pickPartition(r, pickValue(r, mainBucket, mainBucket, mainBucket, scratchBucket))
}

func (o *operator) moveBucket(r random) { o.moveRandomSource(r, o.pickBucket(r)) }

// drawDestinations returns the machines that may receive a new source, in random order. config may be nil.
func (o *operator) drawDestinations(r random, config *routing.Config) []string {
	return slices.DeleteFunc(o.diskBound.selectDestinations(o.drawNames(r, len(o.names))), func(name string) bool {
		return config != nil && config.FindSource(routing.NodeID(name)) != nil
	})
}

func (o *operator) moveRandomSource(r random, config *routing.Config) {
	spares := o.drawDestinations(r, config)
	if len(spares) == 0 || len(config.Sources) == 0 {
		return
	}
	via, from, to := pickValue(r, o.names...), pickValue(r, config.Sources...).Address, spares[0]
	delay := pickValue(r, 0, r.drawHeavyTailed(2*time.Second))
	_, err := o.startMove(via, config.PartitionID, from, to, delay)
	o.trace.addEvent("operator: move of %s from %s to %s in %v through %s: %v", config.Name, from, to, delay, via, err)
	if err == nil && delay > 0 {
		o.monitor.countEvent("move scheduled")
	}
}

func (o *operator) raceMoves(r random) {
	config := o.pickBucket(r)
	var racers sync.WaitGroup
	for range 2 {
		stream := r.deriveStream()
		racers.Go(func() { o.moveRandomSource(stream, config) })
	}
	racers.Wait()
	o.monitor.countEvent("moves raced")
}

func (o *operator) moveAndAbort(r random) {
	config := o.pickBucket(r)
	o.moveRandomSource(r, config)
	time.Sleep(r.drawHeavyTailed(200 * time.Millisecond))
	via := pickValue(r, o.names...)
	_, err := o.abortMove(via, config.PartitionID)
	o.trace.addEvent("operator: abort of the move of %s through %s: %v", config.Name, via, err)
}

// recreateBucket empties and deletes the scratch bucket while clients write to it, and creates it again.
func (o *operator) recreateBucket(r random) {
	select {
	case o.recreationLock <- struct{}{}:
		defer func() { <-o.recreationLock }()
	default:
		return
	}
	for _, key := range o.profile.scratchKeys {
		_ = o.client.writeObject(write{bucket: scratchBucket, key: key}) // After a failure, the bucket is not empty.
	}
	o.wakeClient()
	via := pickValue(r, o.names...)
	err := o.deleteBucket(via, o.monitor.getNewestConfig(scratchBucket).PartitionID)
	o.trace.addEvent("operator: deletion of %s through %s: %v", scratchBucket, via, err)
	if wire.GetCode(err) == wire.CodeNotEmpty {
		return
	}
	o.diskBound.setCreationPending(true)
	via = pickValue(r, o.names...)
	_, err = o.createBucket(via, scratchBucket, o.drawDestinations(r, nil)[:routing.CopyCount])
	o.trace.addEvent("operator: creation of %s through %s: %v", scratchBucket, via, err)
	if err == nil {
		o.diskBound.setCreationPending(false)
		o.monitor.countEvent("bucket created again")
	}
}

func (o *operator) confirmRandomDisk(r random) {
	o.diskBound.confirmIntactDisk(pickValue(r, o.machines...))
}
