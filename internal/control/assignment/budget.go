package assignment

import (
	"container/list"
	"context"
	"slices"
	"sync"
)

// maxLoadPerFreeUnit lets one job hold two thirds of a Budget, and the jobs of one remote four fifths.
const maxLoadPerFreeUnit = 4

// Owner identifies the holder of units of a Budget.
type Owner struct {
	Remote string // The server or cluster that the job depends on. Jobs with one Remote stall together.
	JobID  uint64
	// MaxRemoteUnits, unless it is 0, is the number of the remote's units at which this job waits, however many are free.
	MaxRemoteUnits int64
}

// Limits configure a Budget.
type Limits struct {
	// Capacity bounds the units of all jobs. The last acquisition may exceed it by less than its weight.
	Capacity int64
	// JobMinimum admits a job that holds fewer units, regardless of Capacity. A budget needs it if units are held across
	// retries, since stalled jobs never return those.
	JobMinimum int64
	// RemoteMinimum admits a job whose remote holds fewer units, regardless of Capacity. Without it, four or five stalled remotes
	// hold all units.
	RemoteMinimum int64
}

// Budget divides one resource of a node among its background jobs. The load of a job is the sum of its own units and those of its
// remote. A job is admitted while its load is below a multiple of the free units, so stalled jobs leave units for the others. The
// waiting job with the lowest load goes first, and jobs with equal loads take turns.
//
// A holder must not wait for the same Budget again, and nested acquisitions need one order of budgets. It is safe for concurrent use.
type Budget struct {
	limits Limits

	mutex       sync.Mutex
	heldUnits   int64
	jobs        map[Owner]*jobAccount // Those that hold or await units.
	remotes     map[string]*remoteAccount
	waitingJobs []*jobAccount // In the order of their turns.
}

type remoteAccount struct {
	heldUnits int64
	jobCount  int
}

type jobAccount struct {
	owner     Owner
	remote    *remoteAccount
	heldUnits int64
	waiters   list.List // Of *waiter, from the oldest.
}

func (j *jobAccount) getLoad() int64 { return j.heldUnits + j.remote.heldUnits }

type waiter struct {
	weight   int64
	admitted chan struct{}
}

// NewBudget returns a Budget whose units are all free.
func NewBudget(limits Limits) *Budget {
	return &Budget{limits: limits, jobs: make(map[Owner]*jobAccount), remotes: make(map[string]*remoteAccount)}
}

// GetCapacity returns Limits.Capacity.
func (b *Budget) GetCapacity() int64 { return b.limits.Capacity }

// Acquire waits until owner holds weight more units, or ctx ends. release returns them, and may be called repeatedly.
func (b *Budget) Acquire(ctx context.Context, owner Owner, weight int64) (release func(), err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	} else if weight == 0 {
		return func() {}, nil
	}
	b.mutex.Lock()
	job := b.openAccount(owner)
	release = b.createRelease(job, weight)
	if b.tryAdmit(job, weight) {
		b.mutex.Unlock()
		return release, nil
	}
	if job.waiters.Len() == 0 {
		b.waitingJobs = append(b.waitingJobs, job)
	}
	queued := &waiter{weight: weight, admitted: make(chan struct{})}
	element := job.waiters.PushBack(queued)
	b.mutex.Unlock()

	select {
	case <-queued.admitted:
		return release, nil
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case <-queued.admitted:
		b.returnUnits(job, weight)
	default:
		b.removeWaiter(job, element)
		b.closeUnusedAccount(job)
	}
	return nil, ctx.Err()
}

// TryAcquire is Acquire for a positive weight, but fails instead of waiting.
func (b *Budget) TryAcquire(owner Owner, weight int64) (release func(), isAcquired bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	job := b.openAccount(owner)
	if !b.tryAdmit(job, weight) {
		b.closeUnusedAccount(job)
		return nil, false
	}
	return b.createRelease(job, weight), true
}

func (b *Budget) createRelease(job *jobAccount, weight int64) func() {
	isReleased := false
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if !isReleased {
			isReleased = true
			b.returnUnits(job, weight)
		}
	}
}

// The methods below need the mutex.

func (b *Budget) openAccount(owner Owner) *jobAccount {
	if b.jobs[owner] == nil {
		if b.remotes[owner.Remote] == nil {
			b.remotes[owner.Remote] = new(remoteAccount)
		}
		b.remotes[owner.Remote].jobCount++
		b.jobs[owner] = &jobAccount{owner: owner, remote: b.remotes[owner.Remote]}
	}
	return b.jobs[owner]
}

func (b *Budget) closeUnusedAccount(job *jobAccount) {
	if job.heldUnits > 0 || job.waiters.Len() > 0 {
		return
	}
	delete(b.jobs, job.owner)
	if job.remote.jobCount--; job.remote.jobCount == 0 {
		delete(b.remotes, job.owner.Remote)
	}
}

// isAdmissible ignores the weight, so that small acquisitions cannot starve a large one.
func (b *Budget) isAdmissible(job *jobAccount) bool {
	if job.remote.heldUnits < b.limits.RemoteMinimum {
		return true
	}
	return job.heldUnits < b.limits.JobMinimum || job.getLoad() < maxLoadPerFreeUnit*(b.limits.Capacity-b.heldUnits) &&
		(job.owner.MaxRemoteUnits == 0 || job.remote.heldUnits < job.owner.MaxRemoteUnits)
}

// tryAdmit overtakes no admissible job, because returnUnits leaves none waiting.
func (b *Budget) tryAdmit(job *jobAccount, weight int64) bool {
	if !b.isAdmissible(job) {
		return false
	}
	b.addUnits(job, weight)
	return true
}

func (b *Budget) addUnits(job *jobAccount, weight int64) {
	b.heldUnits += weight
	job.heldUnits += weight
	job.remote.heldUnits += weight
}

func (b *Budget) returnUnits(job *jobAccount, weight int64) {
	b.addUnits(job, -weight)
	b.closeUnusedAccount(job)
	for next := b.selectNextJob(); next != nil; next = b.selectNextJob() {
		oldest := next.waiters.Front()
		queued := oldest.Value.(*waiter)
		b.addUnits(next, queued.weight)
		close(queued.admitted)
		if b.removeWaiter(next, oldest); next.waiters.Len() > 0 {
			b.removeWaitingJob(next)
			b.waitingJobs = append(b.waitingJobs, next)
		}
	}
}

// selectNextJob returns nil if no waiting job is admissible.
func (b *Budget) selectNextJob() (next *jobAccount) {
	for _, job := range b.waitingJobs {
		if (next == nil || job.getLoad() < next.getLoad()) && b.isAdmissible(job) {
			next = job
		}
	}
	return next
}

func (b *Budget) removeWaiter(job *jobAccount, element *list.Element) {
	if job.waiters.Remove(element); job.waiters.Len() == 0 {
		b.removeWaitingJob(job)
	}
}

func (b *Budget) removeWaitingJob(job *jobAccount) {
	index := slices.Index(b.waitingJobs, job)
	b.waitingJobs = slices.Delete(b.waitingJobs, index, index+1)
}
