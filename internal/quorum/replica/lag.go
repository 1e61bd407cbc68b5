package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// A peer's announcements share one record for minRecordInterval, or for the age of the oldest record divided by
	// recordIntervalDivisor, so the number of records grows with the logarithm of the lag.
	minRecordInterval     = time.Second
	recordIntervalDivisor = 8
	// stallTimeout is how long no cursor must advance before a copy counts as stalled.
	stallTimeout = time.Minute
)

// Lag tells how far a copy is behind the other voters. It is zero for a copy that is current. No safety rule uses it.
type Lag struct {
	Duration     time.Duration // The age of the oldest announced change that the copy may lack.
	IsCatchingUp bool          // A cursor advances, and its distance from the head has shrunk.
	Cause        string        // The error of the last pull, or "".
}

// lagTracker holds the announcements that a copy has not caught up with. Every acknowledged write is on two of three
// copies, so catching up with one voter's announcement also settles all earlier announcements of the other.
type lagTracker struct {
	ownID   routing.SourceID
	records []announcementRecord // Oldest first.
	// matchedAt is when a feed page last had rows and the copy lacked none. Under load a cursor can trail by minutes
	// although coordinators have sent the copy every write.
	matchedAt, advancedAt time.Time
	cause                 string
}

type announcementRecord struct {
	head       wire.Cursor
	receivedAt time.Time
	distance   uint64 // From the cursor to head at receivedAt.
}

// getDistance returns the feed positions between cursor and head.
func getDistance(cursor, head wire.Cursor) uint64 {
	if cursor.SourceID != head.SourceID || cursor.Incarnation != head.Incarnation {
		return head.Sequence
	}
	return head.Sequence - min(cursor.Sequence, head.Sequence)
}

func (l *lagTracker) findLastRecord(peerID routing.SourceID) *announcementRecord {
	for index := len(l.records) - 1; index >= 0; index-- {
		if l.records[index].head.SourceID == peerID {
			return &l.records[index]
		}
	}
	return nil
}

func (l *lagTracker) addAnnouncement(head, cursor wire.Cursor, now time.Time) {
	distance, last := getDistance(cursor, head), l.findLastRecord(head.SourceID)
	switch {
	case distance == 0:
		l.dropRecords(len(l.records))
	case last != nil && now.Sub(last.receivedAt) < max(minRecordInterval, now.Sub(l.records[0].receivedAt)/recordIntervalDivisor):
		last.head = head
	default:
		l.records = append(l.records, announcementRecord{head, now, distance})
	}
}

func (l *lagTracker) advanceCursor(cursor wire.Cursor, now time.Time) {
	l.advancedAt = now
	for index, record := range slices.Backward(l.records) {
		if record.head.SourceID == cursor.SourceID && getDistance(cursor, record.head) == 0 {
			l.dropRecords(index + 1)
			return
		}
	}
}

// dropRecords removes the count oldest records.
func (l *lagTracker) dropRecords(count int) {
	if l.records = l.records[count:]; len(l.records) == 0 {
		l.records, l.cause = nil, ""
	}
}

func (l *lagTracker) computeLag(cursors []wire.Cursor, now time.Time) Lag {
	if len(l.records) == 0 {
		return Lag{}
	}
	lag := Lag{Duration: min(now.Sub(l.records[0].receivedAt), now.Sub(l.matchedAt)), Cause: l.cause}
	for _, cursor := range cursors {
		first := slices.IndexFunc(l.records, func(record announcementRecord) bool { return record.head.SourceID == cursor.SourceID })
		if first >= 0 && now.Sub(l.advancedAt) < stallTimeout && getDistance(cursor, l.findLastRecord(cursor.SourceID).head) < l.records[first].distance {
			lag.IsCatchingUp = true
		}
	}
	return lag
}

// getLagTracker returns the tracker of the data that the replica holds now. The caller holds r.mutex.
func (r *Replica) getLagTracker() *lagTracker {
	if ownID := r.GetSourceID(); r.lag.ownID != ownID {
		r.lag = lagTracker{ownID: ownID}
	}
	return &r.lag
}

// RecordAnnouncement records that the feed of a voter has reached head.
func (r *Replica) RecordAnnouncement(head wire.Cursor) {
	cursor := r.GetCursor(head.SourceID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getLagTracker().addAnnouncement(head, cursor, time.Now())
}

// RecordPull records the result of a sync from a voter that began at startedAt. A success settles every earlier announcement.
func (r *Replica) RecordPull(startedAt time.Time, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	tracker := r.getLagTracker()
	if err != nil {
		tracker.cause = err.Error()
		return
	}
	count, _ := slices.BinarySearchFunc(tracker.records, startedAt, func(record announcementRecord, instant time.Time) int {
		return cmp.Or(record.receivedAt.Compare(instant), -1)
	})
	tracker.cause = ""
	tracker.dropRecords(count)
}

// RecordMatchingPage records that the copy already held every row of a feed page.
func (r *Replica) RecordMatchingPage() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getLagTracker().matchedAt = time.Now()
}

// GetLag returns how far the copy is behind the other voters.
func (r *Replica) GetLag() Lag {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if tracker := r.getLagTracker(); len(tracker.records) > 0 && r.GetConfig().FindSource(r.registry.nodeID) != nil {
		return tracker.computeLag(r.cursors.Cursors, time.Now())
	}
	return Lag{}
}
