package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// traffic is what one machine has sent and received.
type traffic struct {
	name                    string
	messageCount, byteCount int
	methodCounts            map[rpc.Method]int
	peers                   map[string]bool
}

func (t *traffic) String() string {
	text := fmt.Sprintf("%s: %d messages, %d KB, %d peers;", t.name, t.messageCount, t.byteCount/1000, len(t.peers))
	methods := slices.SortedFunc(maps.Keys(t.methodCounts), func(first, second rpc.Method) int { return t.methodCounts[second] - t.methodCounts[first] })
	for _, method := range methods[:min(len(methods), 4)] {
		text += fmt.Sprintf(" %s %d", getMethodType(method).name, t.methodCounts[method])
	}
	return text
}

// trafficMeter counts the delivered messages at both of their ends.
type trafficMeter struct {
	mutex  sync.Mutex
	byName map[string]*traffic
}

func (t *trafficMeter) countMessage(m *message) {
	byteCount := len(m.request.Header) + len(m.request.Body)
	if m.response != nil {
		byteCount = len(m.response.Header) + len(m.response.Body)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, ends := range [][2]string{{m.from, m.to}, {m.to, m.from}} {
		if counted := t.byName[ends[0]]; counted != nil {
			counted.messageCount++
			counted.byteCount += byteCount
			counted.methodCounts[m.request.Method]++
			counted.peers[ends[1]] = true
		}
	}
}

// restartCounts returns the traffic since the previous call, in ascending order of messages, and starts to count that of names.
func (t *trafficMeter) restartCounts(names []string) []*traffic {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	counted := slices.SortedFunc(maps.Values(t.byName), func(first, second *traffic) int { return cmp.Compare(first.messageCount, second.messageCount) })
	t.byName = map[string]*traffic{}
	for _, name := range names {
		t.byName[name] = &traffic{name: name, methodCounts: map[rpc.Method]int{}, peers: map[string]bool{}}
	}
	return counted
}
