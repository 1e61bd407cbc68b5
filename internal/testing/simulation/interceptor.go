package simulation

import (
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// interception is what happens to an intercepted message.
type interception uint8

const (
	interceptionDrop interception = iota
	interceptionHold
	interceptionReset
)

// interceptor holds, drops or rejects the messages that match, at the moment of their delivery.
type interceptor struct {
	network *network
	isMatch filter
	action  interception

	mutex        sync.Mutex
	isRemoved    bool
	captureCount int
	held         []func()
}

// holdMessages delays the messages that match until the interceptor is released.
func (n *network) holdMessages(filters ...filter) *interceptor {
	return n.addInterceptor(&interceptor{network: n, isMatch: matchAll(filters...), action: interceptionHold})
}

// dropMessages discards the messages that match until the interceptor is released.
func (n *network) dropMessages(filters ...filter) *interceptor {
	return n.addInterceptor(&interceptor{network: n, isMatch: matchAll(filters...)})
}

// rejectMessages is dropMessages, but the caller learns of the loss at once rather than at its timeout.
func (n *network) rejectMessages(filters ...filter) *interceptor {
	return n.addInterceptor(&interceptor{network: n, isMatch: matchAll(filters...), action: interceptionReset})
}

func (n *network) addInterceptor(added *interceptor) *interceptor {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.interceptors.Store(new(append(slices.Clone(*n.interceptors.Load()), added)))
	return added
}

// removeFaults ends the random faults and releases every interceptor.
func (n *network) removeFaults() {
	n.faults.Store(&linkFaults{})
	for _, active := range *n.interceptors.Load() {
		active.releaseMessages()
	}
}

func (i *interceptor) captureMessage(m *message, deliver func()) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isRemoved {
		return false
	}
	i.captureCount++
	i.network.trace.addEvent("intercepted %v", m)
	switch i.action {
	case interceptionHold:
		i.held = append(i.held, func() { i.network.deliverMessage(m, deliver) })
	case interceptionReset:
		if m.response == nil {
			go m.finish(rpc.Response{}, rpc.ErrNotSent)
		} else {
			go m.resetConnection()
		}
	case interceptionDrop:
	}
	return true
}

func (i *interceptor) hasCaptured() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.captureCount > 0
}

// stopCapturing lets later messages pass. The held ones stay held.
func (i *interceptor) stopCapturing() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isRemoved = true
}

// releaseMessages removes the interceptor and delivers what it holds. It may be called more than once.
func (i *interceptor) releaseMessages() {
	n := i.network
	n.mutex.Lock()
	n.interceptors.Store(new(slices.DeleteFunc(slices.Clone(*n.interceptors.Load()), func(other *interceptor) bool { return other == i })))
	n.mutex.Unlock()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, deliver := range i.held {
		time.AfterFunc(n.random.drawUniform(baseLatency), deliver)
	}
	i.isRemoved, i.held = true, nil
}
