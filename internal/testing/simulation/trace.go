package simulation

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"time"
)

// trace records the events of one run. Arguments are formatted only if the run fails, so they must be immutable.
type trace struct {
	mutex  sync.Mutex
	events []traceEvent
}

type traceEvent struct {
	time      time.Time
	format    string
	arguments []any
}

func (t *trace) addEvent(format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.events = append(t.events, traceEvent{time.Now(), format, arguments})
}

// Write receives the nodes' log lines.
func (t *trace) Write(line []byte) (int, error) {
	t.addEvent("log %s", string(bytes.TrimSpace(line)))
	return len(line), nil
}

func (t *trace) String() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var text strings.Builder
	for _, event := range t.events {
		fmt.Fprintf(&text, "%s %s\n", event.time.UTC().Format("15:04:05.000000"), fmt.Sprintf(event.format, event.arguments...))
	}
	return strings.ToValidUTF8(strings.ReplaceAll(text.String(), "\x00", "?"), "?") // Hidden keys are binary.
}
