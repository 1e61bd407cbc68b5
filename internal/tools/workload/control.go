package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// controlPollSpacing is the time between two polls of the control bucket by all waiting processes together.
	controlPollSpacing     = 5 * time.Millisecond
	minControlPollInterval = 50 * time.Millisecond
	// injectorPollFactor slows the polls of the inject phase, which needs the plan only by the time of the first fault.
	injectorPollFactor = 3
)

// controlBucket passes values between the processes of a run, through a bucket of the cluster under test. During the measured
// load, only a process that interrupts a move polls it.
type controlBucket struct {
	store        driver.Driver
	name         string
	keyPrefix    string // Separates the runs on one preload.
	shard        Shard
	pollInterval time.Duration
	logf         func(format string, arguments ...any)
	// abandonedShards were not ready in time. No later stage waits for them.
	abandonedShards []int
}

// openControlBucket sets r.control if the run has several processes. Shard 0 creates the bucket.
func (r *run) openControlBucket(ctx context.Context) error {
	isInjector, processCount := r.hasPhase(PhaseInject), r.Shard.Count
	if isInjector {
		processCount = injectorPollFactor * len(r.nodes)
	} else if r.Target.Cluster == nil || r.Shard.Count == 1 && !r.HasExternalFaults {
		return nil
	}
	r.control = &controlBucket{store: r.createBulkClient(""), name: r.RunID + ".control", keyPrefix: fmt.Sprintf("round-%d/", max(r.Round, 1)),
		shard: r.Shard, pollInterval: max(time.Duration(processCount)*controlPollSpacing, minControlPollInterval), logf: r.logf}
	if !r.StartAt.IsZero() {
		r.control.keyPrefix = fmt.Sprintf("at-%d/", r.StartAt.UnixNano())
	}
	if r.Shard.Index > 0 || isInjector {
		return nil
	}
	if err := retryUntilTimeout(ctx, func() error {
		return r.control.store.CreateBucket(ctx, adminapi.CreateBucketRequest{Name: r.control.name})
	}); err != nil {
		return fmt.Errorf("create bucket %s: %w", r.control.name, err)
	}
	return nil
}

func (c *controlBucket) putValue(ctx context.Context, key string, value any) error {
	body, err := json.Marshal(value)
	if err == nil {
		err = retryUntilTimeout(ctx, func() error {
			_, err := c.store.Put(ctx, c.name, c.keyPrefix+key, body, wire.Condition{})
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("write %s/%s%s: %w", c.name, c.keyPrefix, key, err)
	}
	return nil
}

// waitForValue decodes the value of key into value, once another process has put it.
func (c *controlBucket) waitForValue(ctx context.Context, key string, value any, deadline time.Time) error {
	var body bytes.Buffer
	err := c.pollUntil(ctx, deadline, func() error {
		body.Reset()
		if _, err := c.store.Get(ctx, c.name, c.keyPrefix+key, object.Range{}, &body); err != nil {
			return fmt.Errorf("shard 0 has not written %s/%s%s: %w", c.name, c.keyPrefix, key, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return json.Unmarshal(body.Bytes(), value)
}

// broadcastValue copies shard 0's value to that of every other shard.
func (c *controlBucket) broadcastValue(ctx context.Context, key string, value any, deadline time.Time) error {
	if c.shard.Index == 0 {
		return c.putValue(ctx, key, value)
	}
	return c.waitForValue(ctx, key, value, deadline)
}

// gatherShards reports that this shard has reached stage. Shard 0 returns once all have.
func (c *controlBucket) gatherShards(ctx context.Context, stage string, deadline time.Time) error {
	if c.shard.Index > 0 {
		return c.putValue(ctx, stage+"/"+strconv.Itoa(c.shard.Index), true)
	}
	_, err := c.waitForShards(ctx, stage, 0, deadline)
	return err
}

// waitForShards returns once at most maxMissingCount shards have not reported stage. missing lists them, also after an error.
func (c *controlBucket) waitForShards(ctx context.Context, stage string, maxMissingCount int, deadline time.Time) (missing []int, err error) {
	prefix := c.keyPrefix + stage + "/"
	err = c.pollUntil(ctx, deadline, func() error {
		page, err := c.store.List(ctx, c.name, prefix, "", wire.MaxListLimit)
		if err != nil {
			return fmt.Errorf("list %s/%s: %w", c.name, prefix, err)
		}
		isListed := map[string]bool{}
		for _, item := range page.Items {
			isListed[item.Key] = true
		}
		missing = nil
		for index := 1; index < c.shard.Count; index++ {
			if !isListed[prefix+strconv.Itoa(index)] && !slices.Contains(c.abandonedShards, index) {
				missing = append(missing, index)
			}
		}
		if len(missing) > maxMissingCount {
			return fmt.Errorf("%d shards have not reported %q, among them %v", len(missing), stage, missing[:min(len(missing), 10)])
		}
		return nil
	})
	return missing, err
}

// waitAtBarrier returns once all shards have reached stage.
func (c *controlBucket) waitAtBarrier(ctx context.Context, stage string, deadline time.Time) error {
	return errors.Join(c.gatherShards(ctx, stage, deadline), c.broadcastValue(ctx, stage, new(true), deadline))
}

// pollUntil calls poll until it succeeds, and returns its last error after deadline.
func (c *controlBucket) pollUntil(ctx context.Context, deadline time.Time, poll func() error) error {
	for loggedAt := time.Now(); ; {
		err := poll()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if time.Since(loggedAt) >= progressLogInterval {
			loggedAt = time.Now()
			c.logf("Waiting: %v", err)
		}
		if err := clock.Sleep(ctx, clock.AddJitter(c.pollInterval)); err != nil {
			return err
		}
	}
}
