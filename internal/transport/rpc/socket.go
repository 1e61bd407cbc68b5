package rpc

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/reelhouse/reelstore/internal/base/rawio"
)

const (
	// minDirectReadSize is the smallest destination that is worth a system call of its own.
	minDirectReadSize = 512
	// maxLentReadBuffers bounds the read buffers that the client connections of one Server hold.
	maxLentReadBuffers = 512
	// maxReadsPerTurn bounds the input of one connection in one pass of an EventLoop.
	maxReadsPerTurn = 8
)

// socket is the net.Conn below TLS. It collects the records that TLS writes for one system call, reads many records
// with one, and holds no buffer while it waits for input.
type socket struct {
	net.Conn
	raw      syscall.RawConn  // Nil if Conn has no descriptor.
	counters *TrafficCounters // May be nil.
	bulkLoop *EventLoop       // The loop to which a bulk connection yields; otherwise nil.

	// These serve a socket on an EventLoop, whose reads never block.
	duplicate      *os.File      // Replaces Conn, which is closed.
	writable       chan struct{} // Signaled by events while awaitsRoom is set, and by Close.
	awaitsRoom     atomic.Bool
	isDisconnected atomic.Bool
	awaitsRearming atomic.Bool // See acknowledgementRearmer.
	hold           acknowledgementHold
	// isSynchronized is set by the first read that finds no input. From then on, an event reports each change.
	isSynchronized bool
	turnReadCount  int

	// The reading goroutine owns these.
	beforeRead      func() error  // Optional; precedes every read from the kernel.
	lentBufferCount *atomic.Int32 // Optional; shared by the sockets to which maxLentReadBuffers applies.
	readBuffer      *[]byte
	unread          []byte
	isDrained       bool // The last read emptied the kernel's buffer.
	hasWaited       bool // A read found no input. Only the socket's user clears it.
	// Argument and results of attemptRead, which is bound once so that a read allocates nothing.
	boundAttemptRead func(uintptr) bool
	destination      []byte
	readCount        int
	readErr          error

	outputMutex sync.Mutex // TLS also writes alerts from the reading goroutine.
	output      *[]byte

	// The flushing goroutine owns these.
	boundAttemptWrite func(uintptr) bool
	writeBuffer       *[]byte // Backs unsent, unless nil.
	unsent            []byte
	mayBlock          bool
	writeErr          error

	receivedBytes atomic.Int64
	receivedAt    atomicTimestamp
	blockedSince  atomicTimestamp // When the kernel last accepted output, while a flush waits for it; otherwise 0.
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn, isDrained: true}
	s.boundAttemptRead, s.boundAttemptWrite = s.attemptRead, s.attemptWrite
	// A wrapper that embeds a *net.TCPConn must see the traffic, so only the type itself qualifies.
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		s.raw, _ = tcpConn.SyscallConn() // It fails only for a nil connection.
	}
	return s
}

// replaceDescriptor moves the socket from Go's poller to that of an EventLoop.
func (s *socket) replaceDescriptor(duplicate *os.File) {
	_ = s.Conn.Close()
	s.duplicate, s.writable = duplicate, make(chan struct{}, 1)
	s.raw, _ = duplicate.SyscallConn() // It fails only for a nil file.
}

func (s *socket) handleEvent(event socketEvent) {
	if event.isDisconnected {
		s.isDisconnected.Store(true)
	}
	if s.awaitsRoom.Load() {
		notifyWaiter(s.writable)
	}
}

// Close also ends a blocked flush.
func (s *socket) Close() error {
	if s.duplicate == nil {
		return s.Conn.Close()
	}
	defer notifyWaiter(s.writable)
	return s.duplicate.Close()
}

// Read blocks until input arrives. On an EventLoop it returns errSuspended instead.
func (s *socket) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	if len(s.unread) == 0 {
		count, err := s.receiveBytes(destination)
		if s.readBuffer == nil {
			return count, err
		}
		s.unread = (*s.readBuffer)[:count]
	}
	count := copy(destination, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		s.releaseReadBuffer()
	}
	return count, nil
}

// receiveBytes reads into s.readBuffer if that is set afterwards, and otherwise into destination.
func (s *socket) receiveBytes(destination []byte) (count int, err error) {
	if s.beforeRead != nil {
		if err := s.beforeRead(); err != nil {
			return 0, err
		}
	}
	if s.duplicate != nil {
		// After a short read, further input raises an event, so the read that would find none is omitted.
		if s.turnReadCount > 0 && s.isDrained && s.isSynchronized && !s.isDisconnected.Load() {
			s.hasWaited = true
			return 0, errSuspended
		}
		if s.turnReadCount == maxReadsPerTurn {
			return 0, errSuspended
		}
		s.turnReadCount++
	}
	s.bulkLoop.yieldFromBulk()
	if s.raw == nil {
		count, err = s.Conn.Read(destination)
		s.isDrained, s.hasWaited = true, true
	} else {
		s.destination = destination
		if err = s.raw.Read(s.boundAttemptRead); err == nil {
			count, err = s.readCount, s.readErr
		}
		s.destination = nil
	}
	if count > 0 {
		s.receivedBytes.Add(int64(count))
		s.receivedAt.store(getTimestamp())
		if s.counters != nil {
			s.counters.ReadCount.Add(1)
		}
	}
	return count, err
}

func (s *socket) attemptRead(descriptor uintptr) (isDone bool) {
	target := s.destination
	if len(target) < minDirectReadSize || !s.isDrained && len(target) < readBufferSize/2 {
		if s.acquireReadBuffer() {
			target = *s.readBuffer
		}
	}
	s.readCount, s.readErr = rawio.Read(descriptor, target)
	s.isDrained = s.readCount < len(target)
	if s.readCount > 0 {
		return true
	}
	s.releaseReadBuffer()
	if s.readErr == nil {
		s.readErr = io.EOF
	}
	if errors.Is(s.readErr, syscall.EAGAIN) {
		s.hasWaited, s.isSynchronized, s.readErr = true, s.duplicate != nil, errSuspended
		return s.duplicate != nil
	}
	return true
}

func (s *socket) acquireReadBuffer() bool {
	if s.lentBufferCount != nil && s.lentBufferCount.Add(1) > maxLentReadBuffers {
		s.lentBufferCount.Add(-1)
		return false
	}
	s.readBuffer = readBuffers.get()
	return true
}

func (s *socket) releaseReadBuffer() {
	if s.readBuffer == nil {
		return
	}
	readBuffers.put(s.readBuffer)
	s.readBuffer, s.unread = nil, nil
	if s.lentBufferCount != nil {
		s.lentBufferCount.Add(-1)
	}
}

// Write collects data for the next flush.
func (s *socket) Write(data []byte) (int, error) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = writeBuffers.get()
		*s.output = (*s.output)[:0]
	}
	if len(*s.output)+len(data) > cap(*s.output) {
		return 0, errors.New("write buffer overflows with TLS messages that the remote side does not read")
	}
	*s.output = append(*s.output, data...)
	return len(data), nil
}

// flushOutput passes the collected bytes to the kernel. Unless mayBlock is set it may stop early, and the next flush resumes.
func (s *socket) flushOutput(mayBlock bool) (isComplete bool, err error) {
	s.mayBlock = mayBlock
	if err := s.writeUnsent(); err != nil || len(s.unsent) > 0 {
		return false, err
	}
	s.outputMutex.Lock()
	s.writeBuffer, s.output = s.output, nil
	s.outputMutex.Unlock()
	if s.writeBuffer != nil {
		s.unsent = *s.writeBuffer
		err = s.writeUnsent()
	}
	return len(s.unsent) == 0, err
}

func (s *socket) writeUnsent() (err error) {
	switch {
	case len(s.unsent) == 0:
	case s.duplicate != nil && s.mayBlock:
		s.awaitsRoom.Store(true)
		for err = s.writeRaw(); err == nil && len(s.unsent) > 0; err = s.writeRaw() {
			<-s.writable
		}
		s.awaitsRoom.Store(false)
	case s.raw != nil:
		err = s.writeRaw()
	case s.mayBlock:
		s.blockedSince.store(getTimestamp())
		_, err = s.Conn.Write(s.unsent)
		s.unsent = nil
	}
	if len(s.unsent) == 0 {
		s.blockedSince.store(0)
		s.replaceUnsent(nil)
	}
	return err
}

func (s *socket) writeRaw() error {
	if err := s.raw.Write(s.boundAttemptWrite); err != nil {
		return err
	}
	return s.writeErr
}

// writeDirectly blocks until the collected bytes and then data, which it does not copy, are with the kernel.
func (s *socket) writeDirectly(data []byte) error {
	if _, err := s.flushOutput(true); err != nil {
		return err
	}
	s.unsent = data
	return s.writeUnsent()
}

func (s *socket) attemptWrite(descriptor uintptr) (isDone bool) {
	count, err := rawio.Write(descriptor, s.unsent)
	if count > 0 && s.counters != nil {
		s.counters.WriteCount.Add(1)
	}
	if s.unsent = s.unsent[count:]; len(s.unsent) == 0 {
		return true
	}
	if err != nil && !errors.Is(err, syscall.EAGAIN) {
		s.writeErr = err
		return true
	}
	if err == nil {
		return s.attemptWrite(descriptor) // Only EAGAIN guarantees a notification from the poller.
	}
	s.blockedSince.store(getTimestamp())
	if s.writeBuffer != nil && len(s.unsent) < flushSize/2 {
		s.replaceUnsent(bytes.Clone(s.unsent)) // A slow reader must not pin a large buffer with a few bytes.
	}
	return !s.mayBlock || s.duplicate != nil
}

func (s *socket) replaceUnsent(unsent []byte) {
	if s.writeBuffer != nil {
		writeBuffers.put(s.writeBuffer)
	}
	s.writeBuffer, s.unsent = nil, unsent
}
