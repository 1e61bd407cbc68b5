package rpc

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxInlineBytes is the largest batch that the enqueuing goroutine writes itself. It is below flushSize, so that
	// encoding it cannot block.
	maxInlineBytes = 64 << 10
	// maxPassBytes is the same limit for each write of an EventLoop.
	maxPassBytes = flushSize - maxRecordSize
	// maxRetainedFrames bounds the capacity of the queue that an idle connection keeps.
	maxRetainedFrames = 128
	// frameOverhead is what a queued frame costs beyond its payload.
	frameOverhead = 128
)

// frame is an outgoing frame.
type frame struct {
	kind         frameKind
	method       Method
	isRetry      bool
	isDeferrable bool
	id           uint32
	deadline     timestamp // When a request expires or a throttle ends.
	deferredAt   timestamp // When pacing began to hold the frame, or 0.
	header, body []byte
	buffer       BodyBuffer
	recipient    Recipient
	account      *byteAccount
}

func (f *frame) getSize() int64 { return int64(frameOverhead + len(f.header) + len(f.body)) }

// byteAccount counts the queued frames of a callerConnection or a serverConnection.
type byteAccount struct {
	totalBytes  *atomic.Int64 // Sum of queuedBytes over the Pool or Server.
	queuedBytes atomic.Int64  // Includes the batch that is being written.
}

func (a *byteAccount) addBytes(delta int64) {
	a.totalBytes.Add(delta)
	a.queuedBytes.Add(delta)
}

// sender queues the frames of one connection and writes them in batches. It has a goroutine only while it has a backlog.
type sender struct {
	// A two-way connection has both. They are set under the mutex.
	caller     atomic.Pointer[callerConnection]
	callee     atomic.Pointer[serverConnection]
	goroutines *sync.WaitGroup

	mutex            sync.Mutex // Also guards the state of caller.
	link             *link      // Nil until the handshake is complete.
	loop             *EventLoop // Nil unless the connection is on one.
	phase            phase
	boundWriteInPass func()
	queue            []frame
	spareQueue       []frame
	unwrittenBytes   int64         // Of queue.
	enqueuedAt       timestamp     // Of the last frame, while the loop coalesces.
	queuedAt         timestamp     // Of the first frame in queue, if the connection is metered and on a loop; otherwise 0.
	writtenAt        timestamp     // Of the last batch.
	meanWriteGap     time.Duration // A moving average of the time between batches.
	flushAt          timestamp     // When flushTimer fires, or 0 if it is stopped.
	flushTimer       *time.Timer
	isWriting        bool
	isClosed         bool
}

// attachLink prepares the sender and input for an established connection. The caller holds the mutex. A bulk connection
// stays off the loop, where each of its frames would delay hundreds of small ones.
func (s *sender) attachLink(established *link, input *receiver, loop *EventLoop, isBulk bool, outputPhase phase) {
	if isBulk {
		established.socket.bulkLoop, loop = loop, nil
	}
	input.attachLink(loop, established.socket, outputPhase != phaseClientOutput)
	s.link, s.loop, s.phase, s.boundWriteInPass = established, input.loop, outputPhase, s.writeInPass
}

// enqueueAndUnlock queues f and releases the mutex, which the caller holds. If isAlone, no other frame is expected
// soon, and the calling goroutine writes f itself. Otherwise the write waits until the runnable goroutines have had
// their turn, so that their frames share its system call. During a pass of the loop it always waits for the output phase.
func (s *sender) enqueueAndUnlock(f frame, isAlone bool) {
	if s.isClosed {
		s.mutex.Unlock()
		return
	}
	s.appendFrame(f)
	if s.link != nil {
		defer s.link.socket.bulkLoop.yieldFromBulk() // The caller has just read or hashed a large body, and may have more to do.
	}
	if s.isWriting || s.link == nil || s.deferWrite() {
		s.mutex.Unlock()
		return
	}
	s.startWriteAndUnlock(isAlone)
}

// startWriteAndUnlock has the requirements of startWriter.
func (s *sender) startWriteAndUnlock(isAlone bool) {
	if isAlone && s.unwrittenBytes <= maxInlineBytes && !s.loop.isRunning() {
		s.isWriting = true
		s.writeInlineAndUnlock()
		return
	}
	s.scheduleWrite()
	s.mutex.Unlock()
}

// appendFrame requires the mutex and an open sender. It starts no write.
func (s *sender) appendFrame(f frame) {
	if len(s.queue) == 0 && s.loop != nil && s.link.socket.counters != nil {
		s.queuedAt = getTimestamp()
	}
	s.queue = append(s.queue, f)
	s.unwrittenBytes += f.getSize()
	f.account.addBytes(f.getSize())
}

// startWriter requires the mutex, an open sender and no other writer.
func (s *sender) startWriter() {
	s.isWriting = true
	s.goroutines.Add(1)
	go s.runWriter()
}

// scheduleWrite has the requirements of startWriter.
func (s *sender) scheduleWrite() {
	if s.loop == nil {
		s.startWriter()
		return
	}
	s.isWriting = true
	s.loop.scheduleTask(s.phase, s.boundWriteInPass)
}

func (s *sender) writeInPass() {
	s.mutex.Lock()
	s.writeInlineAndUnlock()
}

// writeInlineAndUnlock writes the frames that are queued now, and leaves to a goroutine what would block.
func (s *sender) writeInlineAndUnlock() {
	defer s.mutex.Unlock()
	isComplete := true
	for remaining := len(s.queue); remaining > 0 && isComplete; {
		count := s.countInlineFrames()
		isComplete, remaining = count > 0 && s.writeBatch(count, false), remaining-count
	}
	switch s.isWriting = false; {
	case s.isClosed:
	case !isComplete:
		s.startWriter()
	case len(s.queue) > 0:
		s.scheduleWrite()
	}
}

// countInlineFrames returns how many frames at the head of the queue can be encoded without blocking.
func (s *sender) countInlineFrames() int {
	var size int64
	for index := range s.queue {
		if size += s.queue[index].getSize(); size > maxPassBytes {
			return index
		}
	}
	return len(s.queue)
}

func (s *sender) runWriter() {
	defer s.goroutines.Done()
	runtime.Gosched()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.writeBatch(len(s.queue), true) && len(s.queue) > 0 {
		s.mutex.Unlock()
		runtime.Gosched()
		s.mutex.Lock()
	}
	s.isWriting = false
}

// writeBatch writes the first count frames. The caller holds the mutex, which is released meanwhile.
func (s *sender) writeBatch(count int, mayBlock bool) (isComplete bool) {
	batch, rest := s.queue[:count], s.queue[count:]
	s.queue, s.spareQueue = append(s.spareQueue, rest...), nil
	clear(rest)
	for index := range batch {
		s.unwrittenBytes -= batch[index].getSize()
	}
	now := getTimestamp()
	if s.recordWrite(count, now); s.queuedAt != 0 {
		s.link.socket.counters.SendDelays.Record(now - s.queuedAt)
		s.queuedAt = 0
	}
	if caller := s.caller.Load(); caller != nil {
		caller.recordDequeue(batch, now)
	}
	isBusy := s.meanWriteGap < maxSharedWriteGap
	s.mutex.Unlock()
	err := s.link.encodeFrames(batch)
	if err == nil {
		isComplete, err = s.flushBatch(mayBlock, isBusy)
	}
	releaseFrames(batch)
	if err != nil {
		s.close(err)
	}
	if callee := s.callee.Load(); callee != nil {
		callee.handleDrain()
	}
	s.mutex.Lock()
	if cap(batch) <= maxRetainedFrames {
		s.spareQueue = batch[:0]
	}
	return isComplete && err == nil
}

// releaseFrames updates an account once for each run of its frames.
func releaseFrames(frames []frame) {
	var size int64
	for index := range frames {
		f := &frames[index]
		f.buffer.Release()
		if size += f.getSize(); index+1 == len(frames) || frames[index+1].account != f.account {
			f.account.addBytes(-size)
			size = 0
		}
	}
	clear(frames)
}

// close ends the connection for both of its users.
func (s *sender) close(cause error) {
	s.mutex.Lock()
	s.closeAndUnlock(cause)
}

func (s *sender) closeAndUnlock(cause error) {
	if s.isClosed {
		s.mutex.Unlock()
		return
	}
	s.isClosed = true
	releaseFrames(s.queue)
	s.queue = nil
	caller, callee := s.caller.Load(), s.callee.Load()
	var failed []completion
	if caller != nil {
		failed = caller.removeAllCalls(cause)
	}
	s.mutex.Unlock()
	if callee != nil {
		callee.releaseResources()
	}
	if caller != nil {
		caller.releaseResources()
	}
	completeCalls(failed)
}
