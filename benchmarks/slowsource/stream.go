package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
)

// stream is an open-loop load of one kind of request.
type stream struct {
	name    string
	rate    float64 // Per second.
	clients []driver.Driver
	// perform sends a timed request. It may return a further check, which is not timed.
	perform func(driver.Driver) (check func(driver.Driver) error, err error)

	mutex        sync.Mutex
	latencies    []time.Duration
	failureCount int
}

// offerLoad returns when ctx ends, or with the first wrong answer.
func (s *stream) offerLoad(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for dueAt := time.Now(); clock.Sleep(ctx, time.Until(dueAt)) == nil; dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() / s.rate * float64(time.Second))) {
		group.Go(func() error {
			check, err := s.perform(s.pickClient())
			if s.recordResult(time.Since(dueAt), err); err == nil && check != nil {
				err = check(s.pickClient())
			}
			if errors.Is(err, errWrongAnswer) {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *stream) pickClient() driver.Driver { return s.clients[rand.N(len(s.clients))] }

func (s *stream) recordResult(latency time.Duration, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latencies = append(s.latencies, latency); err != nil {
		s.failureCount++
	}
}

// takeSummary describes the requests that have ended since its last call.
func (s *stream) takeSummary() (summary string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.latencies) == 0 {
		return "-"
	}
	slices.Sort(s.latencies)
	summary = fmt.Sprintf("%.1f/%.0f", s.latencies[len(s.latencies)/2].Seconds()*1000, s.latencies[len(s.latencies)*99/100].Seconds()*1000)
	if s.failureCount > 0 {
		summary += fmt.Sprintf(" (%d)", s.failureCount)
	}
	s.latencies, s.failureCount = nil, 0
	return summary
}
