package rpc

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// minDirectReadSize is the smallest destination that is worth a system call of its own.
	minDirectReadSize = 512
	// maxLentReadBuffers bounds the read buffers that the client connections of one Server hold.
	maxLentReadBuffers = 512
)

// socket is the net.Conn below TLS. It collects the records that TLS writes for one system call, reads many records
// with one, and holds no buffer while it waits for input.
type socket struct {
	net.Conn
	raw syscall.RawConn // Nil if Conn has no descriptor.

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

	receivedAt   atomicTimestamp
	blockedSince atomicTimestamp // When the kernel last accepted output, while a flush waits for it; otherwise 0.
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

// Read blocks until input arrives.
func (s *socket) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	if len(s.unread) == 0 {
		count, err := s.receive(destination)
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

// receive reads into s.readBuffer if that is set afterwards, and otherwise into destination.
func (s *socket) receive(destination []byte) (count int, err error) {
	if s.beforeRead != nil {
		if err := s.beforeRead(); err != nil {
			return 0, err
		}
	}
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
	s.receivedAt.store(getTimestamp())
	return count, err
}

func (s *socket) attemptRead(descriptor uintptr) (isDone bool) {
	target := s.destination
	if len(target) < minDirectReadSize || !s.isDrained && len(target) < readBufferSize/2 {
		if s.acquireReadBuffer() {
			target = *s.readBuffer
		}
	}
	s.readCount, s.readErr = readDescriptor(descriptor, target)
	s.isDrained = s.readCount < len(target)
	if s.readCount > 0 {
		return true
	}
	s.releaseReadBuffer()
	if s.readErr == nil {
		s.readErr = io.EOF
	}
	if errors.Is(s.readErr, syscall.EAGAIN) {
		s.hasWaited = true
		return false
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

// flush passes the collected bytes to the kernel. Unless mayBlock is set it may stop early, and the next flush resumes.
func (s *socket) flush(mayBlock bool) (isComplete bool, err error) {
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
	case s.raw != nil:
		if err = s.raw.Write(s.boundAttemptWrite); err == nil {
			err = s.writeErr
		}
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

func (s *socket) attemptWrite(descriptor uintptr) (isDone bool) {
	count, err := writeDescriptor(descriptor, s.unsent)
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
	return !s.mayBlock
}

func (s *socket) replaceUnsent(unsent []byte) {
	if s.writeBuffer != nil {
		writeBuffers.put(s.writeBuffer)
	}
	s.writeBuffer, s.unsent = nil, unsent
}
