package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// closedLoopTemplate takes the weights of get and upload, the object count, the object size and the client count.
const closedLoopTemplate = `seed = 1
duration = "10s"
warmup = "1s"
timeout = "20s"
closed_loop = true
mix = { get = %d, upload = %d }
buckets = [{ name = "clips", objects = %d, size = { mean = %d }, key_skew = 1.0 }]
clients = [{ count = %d }]`

var builtInWorkloads = map[string]string{
	"mix":       fmt.Sprintf(closedLoopTemplate, 94, 6, 50_000, 6700, 64),
	"get":       fmt.Sprintf(closedLoopTemplate, 1, 0, 50_000, 6700, 64),
	"put":       fmt.Sprintf(closedLoopTemplate, 0, 1, 50_000, 6700, 64),
	"large-get": fmt.Sprintf(closedLoopTemplate, 1, 0, 64, 6_700_000, 16),
	"large-put": fmt.Sprintf(closedLoopTemplate, 0, 1, 64, 6_700_000, 16),
}

// loadWorkload returns the built-in workload or the workload file called name, for clients that use protocol.
func loadWorkload(settings *settings, name, protocol string) (loaded *spec.Workload, err error) {
	if strings.HasSuffix(name, ".toml") {
		loaded, err = spec.Load(name)
	} else if document, isFound := builtInWorkloads[name]; isFound {
		loaded, err = spec.Parse(name, []byte(document))
	} else {
		err = fmt.Errorf("unknown workload %q; see --help", name)
	}
	if err != nil {
		return nil, err
	}
	loaded.MinSuccessRate = 0 // The table has a column of failures.
	loaded.Duration.Duration = cmp.Or(settings.duration, loaded.Duration.Duration)
	if !loaded.IsClosedLoop {
		loaded.Rate = cmp.Or(settings.rate, loaded.Rate)
		if len(settings.rateSteps) > 0 {
			loaded.SetRateSteps(settings.rateSteps)
			loaded.MaxSendLag = spec.Duration{} // The whole report is printed, with the send lag.
		}
	}
	loaded.Warmup.Duration = min(loaded.Warmup.Duration, max(loaded.Duration.Duration/3, time.Second))
	for index := range loaded.Clients {
		loaded.Clients[index].Protocol = protocol
	}
	for index := range loaded.Buckets {
		if group := &loaded.Buckets[index]; settings.maxObjectCount > 0 {
			group.ObjectCount = min(group.ObjectCount, settings.maxObjectCount)
		}
	}
	return loaded, nil
}
