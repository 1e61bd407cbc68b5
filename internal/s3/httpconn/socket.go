package httpconn

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/reelhouse/reelstore/internal/base/rawio"
)

// outputBufferSize holds four full TLS records.
const outputBufferSize = 65 << 10

var outputBuffers = sync.Pool{New: func() any { return new([outputBufferSize]byte) }}

// socket is the net.Conn below TLS. Only Close may be called concurrently with its other methods.
type socket struct {
	net.Conn
	raw                         syscall.RawConn
	readDeadline, writeDeadline lazyDeadline
	hasInput                    bool // A read has returned.
	isNonblocking               bool // Read times out at once if no input has arrived.
	maxWriteSize                int  // Per system call.
	stallTimeout                time.Duration

	// isCorked makes Write collect its data for flush.
	isCorked     bool
	outputBuffer *[outputBufferSize]byte // Backs unsent, unless nil.
	unsent       []byte

	budget *memoryBudget
	charge memoryCharge
	// responseBytes is charged while a write is blocked.
	responseBytes int64
	isBlocked     bool

	// Arguments and results of the attempts, which are bound once so that a call allocates nothing.
	boundAttemptRead, boundAttemptWrite func(uintptr) bool
	destination                         []byte
	readCount                           int
	readErr, writeErr                   error
}

func (s *socket) initialize(connection *net.TCPConn) {
	s.Conn, s.maxWriteSize = connection, math.MaxInt
	s.raw, _ = connection.SyscallConn() // It fails only for a nil connection.
	s.readDeadline.apply, s.writeDeadline.apply = connection.SetReadDeadline, connection.SetWriteDeadline
	s.boundAttemptRead, s.boundAttemptWrite = s.attemptRead, s.attemptWrite
}

func (s *socket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.destination = buffer
	var err error
	if s.isNonblocking {
		err = s.raw.Control(func(descriptor uintptr) { // Unlike Read, Control ignores an expired deadline.
			if !s.attemptRead(descriptor) {
				s.readErr = os.ErrDeadlineExceeded
			}
		})
	} else if err = s.raw.Read(s.boundAttemptRead); s.readDeadline.extendIfEarly(err) {
		err = s.raw.Read(s.boundAttemptRead)
	}
	switch s.destination = nil; {
	case err != nil:
		return 0, err
	case s.readCount == 0 && s.readErr == nil:
		return 0, io.EOF
	}
	s.hasInput = true
	return s.readCount, s.readErr
}

func (s *socket) attemptRead(descriptor uintptr) (isDone bool) {
	s.readCount, s.readErr = rawio.Read(descriptor, s.destination)
	return !errors.Is(s.readErr, syscall.EAGAIN)
}

func (s *socket) Write(data []byte) (int, error) {
	if len(s.unsent)+len(data) > outputBufferSize {
		if err := s.flushOutput(); err != nil {
			return 0, err
		}
	}
	if s.outputBuffer == nil && s.isCorked && len(data) <= outputBufferSize {
		s.outputBuffer = outputBuffers.Get().(*[outputBufferSize]byte)
		s.unsent = s.outputBuffer[:0]
	}
	if s.outputBuffer == nil {
		s.unsent = data
	} else if s.unsent = append(s.unsent, data...); s.isCorked {
		return len(data), nil
	}
	if err := s.flushOutput(); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *socket) flushOutput() error {
	if len(s.unsent) > 0 && s.writeErr == nil {
		err := s.raw.Write(s.boundAttemptWrite)
		for s.writeDeadline.extendIfEarly(err) || s.extendIfReceiving(err) {
			err = s.raw.Write(s.boundAttemptWrite)
		}
		if err != nil {
			s.writeErr = err
		}
		if s.isBlocked {
			s.isBlocked = false
			s.budget.setCharge(s, 0)
		}
	}
	s.replaceUnsent(nil)
	return s.writeErr
}

// extendIfReceiving postpones the write deadline if err is its expiry and the client is still receiving, and reports whether
// it did. A write also waits for the bytes that earlier writes have left in the kernel, so its duration does not show a stall.
func (s *socket) extendIfReceiving(err error) bool {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	stallDuration := s.stallTimeout
	_ = s.raw.Control(func(descriptor uintptr) { stallDuration = measureStall(descriptor) }) // It fails only on a closed socket.
	return stallDuration < s.stallTimeout && s.SetWriteDeadline(time.Now().Add(s.stallTimeout-stallDuration)) == nil
}

func (s *socket) attemptWrite(descriptor uintptr) (isDone bool) {
	for len(s.unsent) > 0 && s.writeErr == nil {
		count, err := rawio.Write(descriptor, s.unsent[:min(len(s.unsent), s.maxWriteSize)])
		if errors.Is(err, syscall.EAGAIN) {
			if s.outputBuffer != nil && len(s.unsent) < outputBufferSize/2 {
				s.replaceUnsent(bytes.Clone(s.unsent)) // A slow client must not pin a large buffer with a few bytes.
			}
			if s.responseBytes > 0 {
				s.isBlocked = true
				s.budget.setCharge(s, s.responseBytes)
			}
			return false
		}
		s.unsent, s.writeErr = s.unsent[count:], err
	}
	return true
}

func (s *socket) replaceUnsent(unsent []byte) {
	if s.outputBuffer != nil {
		outputBuffers.Put(s.outputBuffer)
	}
	s.outputBuffer, s.unsent = nil, unsent
}

// resetConnection also frees the output that the kernel holds. It may be called concurrently, like Close.
func (s *socket) resetConnection() {
	_ = s.Conn.(*net.TCPConn).SetLinger(0) // Both calls fail only if the connection is closed already.
	_ = s.Close()
}

func (s *socket) SetReadDeadline(deadline time.Time) error {
	return s.readDeadline.setDeadline(deadline)
}

func (s *socket) SetWriteDeadline(deadline time.Time) error {
	return s.writeDeadline.setDeadline(deadline)
}

func (s *socket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}
