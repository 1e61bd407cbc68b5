package rpc

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller reports the sockets of an EventLoop that are ready. They are in an epoll set of their own. Go's poller sees that
// set only through a second one, and only once per call of arm, so input that arrives while the loop runs wakes no thread.
type poller struct {
	socketSet, notifierSet, interrupter int // Descriptors of two epoll sets, and of an eventfd in the first.
	notifier                            *os.File
	events                              [1024]unix.EpollEvent
	moderator                           moderator
	isImmediate                         atomic.Bool // The argument of the last arm.
}

const socketEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET

func openPoller() (*poller, error) {
	p := new(poller)
	var errs [3]error
	p.socketSet, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.notifierSet, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.interrupter, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err := errors.Join(errs[:]...)
	if err == nil {
		err = errors.Join(unix.SetNonblock(p.notifierSet, true),
			unix.EpollCtl(p.notifierSet, unix.EPOLL_CTL_ADD, p.socketSet, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}),
			unix.EpollCtl(p.socketSet, unix.EPOLL_CTL_ADD, p.interrupter, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(p.interrupter)}))
	}
	p.notifier = os.NewFile(uintptr(p.notifierSet), "epoll")
	if err != nil {
		p.stopWatching()
		p.close()
		return nil, fmt.Errorf("create epoll sets: %w", err)
	}
	return p, nil
}

// addSocket watches a duplicate of the socket, which Go's poller does not know. Closing the duplicate ends that.
func (p *poller) addSocket(original syscall.RawConn) (duplicate *os.File, descriptor int, err error) {
	controlErr := original.Control(func(source uintptr) { descriptor, err = unix.FcntlInt(source, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return nil, 0, err
	}
	err = unix.SetNonblock(descriptor, false) // os.NewFile adds only non-blocking descriptors to Go's poller.
	duplicate = os.NewFile(uintptr(descriptor), "socket")
	interest := unix.EpollEvent{Events: socketEvents, Fd: int32(descriptor)}
	if err = errors.Join(err, unix.SetNonblock(descriptor, true)); err == nil {
		err = unix.EpollCtl(p.socketSet, unix.EPOLL_CTL_ADD, descriptor, &interest)
	}
	if err != nil {
		return nil, 0, errors.Join(err, duplicate.Close())
	}
	return duplicate, descriptor, nil
}

// setInputWatched decides whether new input of a socket is an event.
func (p *poller) setInputWatched(descriptor int, isWatched bool) {
	interest := unix.EpollEvent{Events: socketEvents, Fd: int32(descriptor)}
	if !isWatched {
		interest.Events &^= unix.EPOLLIN
	}
	_ = unix.EpollCtl(p.socketSet, unix.EPOLL_CTL_MOD, descriptor, &interest) // It fails only for an invalid argument.
}

// appendEvents appends the new events if a poll is due, without blocking. Only one call may run at a time.
func (p *poller) appendEvents(events []socketEvent) []socketEvent {
	if p.moderator.getPollDelay() > 0 {
		return events
	}
	for {
		// The kernel writes only to p.events.
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.socketSet), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		if errno != 0 {
			panic(fmt.Sprintf("epoll_pwait: %v", errno)) // Without a timeout it fails only for an invalid argument.
		}
		for _, event := range p.events[:count] {
			// A failed connection also has EPOLLHUP. EPOLLERR alone is the timestamp of an acknowledgementHold.
			events = append(events, socketEvent{descriptor: int(event.Fd), hasInput: event.Events&^(unix.EPOLLOUT|unix.EPOLLERR) != 0,
				isDisconnected: event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP) != 0})
		}
		if count > 0 {
			p.moderator.recordEvents()
		}
		if int(count) < len(p.events) {
			return events
		}
	}
}

// hasEvents reports whether appendEvents would find an event, and consumes none.
func (p *poller) hasEvents() bool {
	watched, timeout := unix.PollFd{Fd: int32(p.socketSet), Events: unix.POLLIN}, unix.Timespec{}
	// The kernel writes only to watched and timeout.
	count, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watched)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return errno == 0 && count > 0
}

// watch calls handleReadiness when an event follows a call of arm, until stopWatching. It may also call it needlessly.
func (p *poller) watch(handleReadiness func()) {
	raw, _ := p.notifier.SyscallConn() // It fails only for a nil file.
	var event [1]unix.EpollEvent
	_ = raw.Read(func(descriptor uintptr) (isDone bool) { // It fails once the file is closed.
		// Consuming the event disarms the set.
		_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
		if !p.isImmediate.Load() {
			time.Sleep(p.moderator.getPollDelay())
		}
		handleReadiness()
		return false
	})
}

// arm requests one call from watch: at once if isImmediate is set, and otherwise when there is an event.
func (p *poller) arm(isImmediate bool) {
	// Both calls fail only for an invalid argument.
	if p.isImmediate.Store(isImmediate); isImmediate {
		increment := uint64(1)
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interrupter), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	}
	_ = unix.EpollCtl(p.notifierSet, unix.EPOLL_CTL_MOD, p.socketSet, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
}

func (p *poller) stopWatching() { _ = p.notifier.Close() }

func (p *poller) close() { _, _ = unix.Close(p.socketSet), unix.Close(p.interrupter) }
