package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/reelhouse/reelstore/internal/auth"
	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	requestTimeout = 3 * time.Second
	peerRate       = 500
	ratePerThread  = 40_000
)

// stream is one kind of traffic and its results since the last report.
type stream struct {
	name     string
	address  string
	pools    []*rpc.Pool
	requests []rpc.Request

	mutex        sync.Mutex
	latencies    *hdrhistogram.Histogram
	failureCount int
}

func newStream(name, address string, pools []*rpc.Pool, method rpc.Method, firstBucket, bucketCount int) *stream {
	s := &stream{name: name, address: address, pools: pools, latencies: hdrhistogram.New(1, 60e6, 2)}
	for index := range bucketCount {
		header := wire.Encode(&wire.GetRequest{Target: wire.Target{BucketID: routing.BucketID(firstBucket + index)}, Key: "key"})
		s.requests = append(s.requests, rpc.Request{Method: method, Header: header, Body: make([]byte, *requestSize),
			Timeout: requestTimeout, IsBulk: max(*requestSize, *responseSize) >= 256<<10})
	}
	return s
}

// send makes up to attemptCount attempts, checks the answer, and then calls next unless it is nil.
func (s *stream) send(pool *rpc.Pool, start time.Time, attemptCount int, next func(error)) {
	request := s.requests[rand.N(len(s.requests))]
	request.Timeout -= time.Since(start)
	pool.Send(s.address, request, func(response rpc.Response, err error) {
		// A Status is an array whose first element is the code.
		isServed := err == nil && wire.Code(response.Header[1]) == wire.CodeOK && len(response.Body) == *responseSize
		if !isServed && err == nil && attemptCount > 1 {
			s.send(pool, start, attemptCount-1, next)
			return
		}
		s.mutex.Lock()
		if isServed {
			_ = s.latencies.RecordValue(time.Since(start).Microseconds())
		} else {
			s.failureCount++
		}
		s.mutex.Unlock()
		if next != nil {
			next(err)
		}
	})
}

func (s *stream) startOpenLoop(ctx context.Context, rate int) {
	threadCount := (rate + ratePerThread - 1) / ratePerThread
	for range threadCount {
		go func() {
			interval := time.Second * time.Duration(threadCount) / time.Duration(rate)
			for due := time.Now(); ctx.Err() == nil; due = due.Add(interval) {
				time.Sleep(time.Until(due))
				s.send(s.pools[rand.N(len(s.pools))], time.Now(), *attemptCount, nil)
			}
		}()
	}
}

func (s *stream) startClosedLoop(ctx context.Context, pool *rpc.Pool) {
	var next func(error)
	next = func(err error) {
		if err != nil { // Send may have failed before returning, and recursion would be unbounded.
			time.AfterFunc(time.Millisecond, func() { next(nil) })
		} else if ctx.Err() == nil {
			s.send(pool, time.Now(), 1, next)
		}
	}
	next(nil)
}

// takeReport returns the number of served requests and a summary, and starts a new interval.
func (s *stream) takeReport(duration time.Duration) (int64, string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := s.latencies.TotalCount()
	report := fmt.Sprintf(" | %s %5.1f%% p99 %6.1f ms", s.name, 100*float64(count)/float64(max(count+int64(s.failureCount), 1)),
		float64(s.latencies.ValueAtQuantile(99))/1000)
	s.latencies.Reset()
	s.failureCount = 0
	return int64(float64(count) / duration.Seconds()), report
}

func generateLoad(secret auth.Secret, address string, getUsage func() string) error {
	credentials, err := rpc.NewClientCredentials(secret.GetCACertificate(), accessKey, secret.Format())
	if err != nil {
		return err
	}
	pools := make([]*rpc.Pool, *connectionCount)
	for index := range pools {
		pools[index] = rpc.NewPool(rpc.PoolOptions{Credentials: credentials, IsPlaintext: *isPlaintext, IgnoresThrottles: *ignoresThrottles})
	}
	peerPool := rpc.NewPool(rpc.PoolOptions{Credentials: rpc.NewPeerCredentials(secret), IsPlaintext: *isPlaintext})
	hot := newStream("hot", address, pools, wire.MethodGet, 1, 1)
	other := newStream("other", address, pools, wire.MethodGet, 2, 100)
	peer := newStream("peer", address, []*rpc.Pool{peerPool}, wire.MethodVersions, 1, 1)
	measure := func(phase string, duration time.Duration) {
		start := time.Now()
		time.Sleep(duration)
		var goodput int64
		var summary string
		for _, s := range []*stream{hot, other, peer} {
			rate, report := s.takeReport(time.Since(start))
			goodput, summary = goodput+rate, summary+report
		}
		fmt.Printf("%-9s %7d/s%s | %s\n", phase, goodput, summary, getUsage())
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	fmt.Printf("connected in %v\n", connectAll(ctx, other))
	other.takeReport(time.Second)
	getUsage()
	if *normalRate > 0 {
		other.startOpenLoop(ctx, *normalRate)
		peer.startOpenLoop(ctx, peerRate)
	}
	measure("before", time.Second)
	runMiddlePhase(ctx, hot, measure)
	measure("recovery", 2*time.Second)
	measure("after", time.Second)
	return nil
}

func runMiddlePhase(ctx context.Context, hot *stream, measure func(string, time.Duration)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if *shouldReconnect {
		for _, pool := range hot.pools {
			pool.DropConnections()
		}
		go func() { fmt.Printf("reconnected in %v\n", connectAll(ctx, hot)) }()
	}
	hot.startOpenLoop(ctx, *overloadRate)
	for index := range *depth * len(hot.pools) {
		hot.startClosedLoop(ctx, hot.pools[index%len(hot.pools)])
	}
	measure("onset", time.Second)
	measure("overload", *phaseDuration)
}

// connectAll sends a request from every pool at once, and retries until each has been answered.
func connectAll(ctx context.Context, s *stream) time.Duration {
	start := time.Now()
	var clients sync.WaitGroup
	for _, pool := range s.pools {
		clients.Go(func() {
			for {
				if _, err := wire.Call(ctx, pool, s.address, s.requests[0]); err == nil || clock.Sleep(ctx, 100*time.Millisecond) != nil {
					return
				}
			}
		})
	}
	clients.Wait()
	return time.Since(start).Round(time.Millisecond)
}
