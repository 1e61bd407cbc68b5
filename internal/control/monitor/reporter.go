package monitor

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	rateTimeConstant = 30 * time.Second
	minRate          = 0.001 // Lower rates become 0, so that an idle copy stops changing.
	// minRateInterval is the shortest interval over which rates are measured.
	minRateInterval = 500 * time.Millisecond
	// countInterval is how often background polls receive the copies of which only the counts and rates changed.
	countInterval = 15 * time.Second
	// A copy that has grown or shrunk by both of these is reported at once, because its size decides where it fits and when it splits.
	minReportedGrowthBytes = 1 << 20
	reportedGrowthDivisor  = 20
	// Reading a copy takes about 2 µs, so these intervals per copy keep background polls below 0.5% of a core while no
	// copy has work, and below 4% otherwise.
	idleSampleInterval = 500 * time.Microsecond
	busySampleInterval = 50 * time.Microsecond
	// These two keep a report within rpc.MaxFrameSize.
	maxCopiesPerReport  = 10_000
	maxWaitReasonLength = 300
)

// Local is the state of the reporting node. Its methods must not block.
type Local interface {
	// ReadNode returns the node's report without RequestRate and LaggingCopyCount.
	ReadNode() NodeReport
	// ReadCopies yields, without rates, a report for every bucket of which the node has installed a config. It may omit
	// those without data.
	ReadCopies() iter.Seq[CopyReport]
	// ReadCopy returns one of those reports and its config, which is nil if there is none.
	ReadCopy(routing.PartitionID) (CopyReport, *routing.Config)
}

// Reporter produces a node's reports. It numbers the changes of copies, and so keeps no state per polling node.
type Reporter struct {
	local Local

	mutex                         sync.Mutex
	session, sampleCount          uint64
	copies                        map[routing.PartitionID]*trackedCopy
	sequence                      uint64
	requestRate                   float64
	laggingCopyCount              int
	nextSampleAt                  time.Time // For background polls.
	ratesMeasuredAt, countsSentAt time.Time
}

type trackedCopy struct {
	published                       CopyReport
	sequence                        uint64
	sampleCount                     uint64 // That of the Reporter when ReadCopies last yielded the copy.
	requestCount, staleRequestCount uint64 // At ratesMeasuredAt.
	requestRate, staleRequestRate   float32
}

// NewReporter returns a Reporter for local.
func NewReporter(local Local) *Reporter {
	return &Reporter{local: local, session: routing.DrawID[uint64](), copies: map[routing.PartitionID]*trackedCopy{}, ratesMeasuredAt: time.Now()}
}

// CreateReport answers request.
func (r *Reporter) CreateReport(request *ReportRequest) *Report {
	report := &Report{Node: r.local.ReadNode()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if report.Session = r.session; request.PartitionID != 0 {
		var current CopyReport
		if current, report.Config = r.local.ReadCopy(request.PartitionID); report.Config != nil {
			if tracked := r.copies[request.PartitionID]; tracked != nil {
				current.RequestRate, current.StaleRequestRate = tracked.requestRate, tracked.staleRequestRate
			}
			report.Copies = []CopyReport{current}
		}
		return report
	}
	if request.IsExact || !time.Now().Before(r.nextSampleAt) {
		r.sampleCopies(request.IsExact)
	}
	report.Node.RequestRate, report.Node.LaggingCopyCount, report.Session, report.Sequence = r.requestRate, r.laggingCopyCount, r.session, r.sequence
	changed := r.listChanges(request)
	if len(changed) > maxCopiesPerReport {
		slices.SortFunc(changed, func(left, right *trackedCopy) int { return cmp.Compare(left.sequence, right.sequence) })
		changed = changed[:maxCopiesPerReport]
		report.Sequence, report.IsTruncated = changed[len(changed)-1].sequence, true
	}
	report.Copies = make([]CopyReport, len(changed))
	for index, tracked := range changed {
		report.Copies[index] = tracked.published
	}
	return report
}

func (r *Reporter) listChanges(request *ReportRequest) []*trackedCopy {
	isResumed := request.Session == r.session
	if isResumed && request.Sequence == r.sequence {
		return nil
	}
	var changed []*trackedCopy
	for _, tracked := range r.copies {
		if isResumed && tracked.sequence > request.Sequence || !isResumed && tracked.published.HasData {
			changed = append(changed, tracked)
		}
	}
	return changed
}

// sampleCopies reads every copy, updates the rates, and numbers the changes that are due.
func (r *Reporter) sampleCopies(isExact bool) {
	now := time.Now()
	elapsed := now.Sub(r.ratesMeasuredAt)
	shouldMeasure, shouldSendCounts := elapsed >= minRateInterval, isExact || now.Sub(r.countsSentAt) >= countInterval
	decay, requestCount := math.Exp(-float64(elapsed)/float64(rateTimeConstant)), uint64(0)
	average := func(rate float32, count uint64) float32 {
		if updated := decay*float64(rate) + (1-decay)*float64(count)/elapsed.Seconds(); updated >= minRate {
			return float32(updated)
		}
		return 0
	}
	interval := idleSampleInterval
	r.laggingCopyCount, r.sampleCount = 0, r.sampleCount+1
	copyCount := 0
	for current := range r.local.ReadCopies() {
		if current.Phase != "" {
			interval = busySampleInterval
		}
		if current.Lag.Duration > 0 {
			r.laggingCopyCount++
		}
		tracked := r.copies[current.PartitionID]
		if tracked == nil {
			tracked = new(trackedCopy)
			r.copies[current.PartitionID] = tracked
		}
		if tracked.sampleCount, copyCount = r.sampleCount, copyCount+1; shouldMeasure {
			requestCount += current.RequestCount - tracked.requestCount
			tracked.requestRate = average(tracked.requestRate, current.RequestCount-tracked.requestCount)
			tracked.staleRequestRate = average(tracked.staleRequestRate, current.StaleRequestCount-tracked.staleRequestCount)
			tracked.requestCount, tracked.staleRequestCount = current.RequestCount, current.StaleRequestCount
		}
		current.RequestRate, current.StaleRequestRate = tracked.requestRate, tracked.staleRequestRate
		current.WaitReason = current.WaitReason[:min(len(current.WaitReason), maxWaitReasonLength)]
		current.Lag.Cause = current.Lag.Cause[:min(len(current.Lag.Cause), maxWaitReasonLength-len(current.WaitReason))]
		size, publishedSize := current.estimateDiskBytes(), tracked.published.estimateDiskBytes()
		isResized := max(size-publishedSize, publishedSize-size) > max(minReportedGrowthBytes, publishedSize/reportedGrowthDivisor)
		if current != tracked.published && (shouldSendCounts || isResized || current.Phase != "" || omitCounts(current) != omitCounts(tracked.published)) {
			r.sequence++
			tracked.published, tracked.sequence = current, r.sequence
		}
	}
	if copyCount < len(r.copies) {
		r.removeOmittedCopies(copyCount)
	}
	r.nextSampleAt = now.Add(time.Duration(len(r.copies)) * interval)
	if shouldMeasure {
		r.ratesMeasuredAt, r.requestRate = now, float64(requestCount)/elapsed.Seconds()
	}
	if shouldSendCounts {
		r.countsSentAt = now
	}
}

// removeOmittedCopies reports the copies that the last sample of copyCount copies has omitted as without data. Once they
// outnumber those, it drops them and starts a new session, in which each poller replaces its view.
func (r *Reporter) removeOmittedCopies(copyCount int) {
	shouldDrop := len(r.copies) > 2*copyCount
	for partitionID, tracked := range r.copies {
		switch {
		case tracked.sampleCount == r.sampleCount:
		case shouldDrop:
			delete(r.copies, partitionID)
		case tracked.published.HasData:
			r.sequence++
			*tracked = trackedCopy{published: CopyReport{PartitionID: partitionID}, sequence: r.sequence}
		}
	}
	if shouldDrop {
		r.session = routing.DrawID[uint64]()
	}
}

func (c *CopyReport) estimateDiskBytes() int64 {
	return Load{ObjectCount: c.ObjectCount, ByteCount: c.ByteCount, HiddenBytes: c.getHiddenBytes()}.EstimateDiskBytes()
}

// HasContent reports whether the copy holds an object, a noncurrent version or a part.
func (c CopyReport) HasContent() bool { return c.ObjectCount > 0 || c.PartBytes > 0 }

func (c *CopyReport) getHiddenBytes() int64 { return c.PartBytes + c.UnreferencedBytes }

func omitCounts(report CopyReport) CopyReport {
	report.ObjectCount, report.ByteCount, report.RequestCount, report.StaleRequestCount, report.UnreferencedBytes = 0, 0, 0, 0, 0
	report.RequestRate, report.StaleRequestRate, report.PartBytes = 0, 0, 0
	return report
}
