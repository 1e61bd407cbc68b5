package server

import (
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const automaticWriteInterval = "auto"

// WriteInterval is the value of --peer-write-interval. Unless IsFixed is set, the CPU load decides.
//
// Pacing is off by default. It saves up to a fifth of the packets and 5 to 8 points of CPU utilization, but on one-core machines at
// half load it raised the p99. Turn it on where packets saturate the nodes (journal/measurements/pacing-on-real-machines.md).
type WriteInterval struct {
	IsFixed  bool
	Duration time.Duration
}

// Set implements pflag.Value.
func (w *WriteInterval) Set(text string) error {
	if text == automaticWriteInterval {
		*w = WriteInterval{}
		return nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 || duration > rpc.MaxWriteInterval {
		return fmt.Errorf("expected %s or a duration from 0 to %s", automaticWriteInterval, rpc.MaxWriteInterval)
	}
	*w = WriteInterval{IsFixed: true, Duration: duration}
	return nil
}

func (w *WriteInterval) String() string {
	if !w.IsFixed {
		return automaticWriteInterval
	}
	return w.Duration.String()
}

// Type implements pflag.Value.
func (*WriteInterval) Type() string { return "duration" }
