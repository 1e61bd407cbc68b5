package main

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"runtime/pprof"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/reelhouse/reelstore/internal/admission"
	"github.com/reelhouse/reelstore/internal/auth"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

// noThrottlePolicy refuses like the Controller, but neither throttles nor pauses a connection.
type noThrottlePolicy struct{ *admission.Controller }

func (p noThrottlePolicy) ScreenCall(preview *rpc.Preview) rpc.Verdict {
	return rpc.Verdict{Refusal: p.Controller.ScreenCall(preview).Refusal}
}

// concurrencyLimitPolicy is the usual alternative: a goroutine per call, and a refusal above a fixed count.
type concurrencyLimitPolicy struct {
	serve        func(*rpc.Call)
	runningCount atomic.Int32
	refusal      []byte
}

func (p *concurrencyLimitPolicy) ScreenCall(preview *rpc.Preview) rpc.Verdict {
	if preview.IsPeer || p.runningCount.Load() < 512 {
		return rpc.Verdict{}
	}
	return rpc.Verdict{Refusal: p.refusal}
}

func (p *concurrencyLimitPolicy) HandleCall(call *rpc.Call) {
	p.runningCount.Add(1)
	go func() {
		p.serve(call)
		p.runningCount.Add(-1)
	}()
}

func newPolicy(serve func(*rpc.Call)) (rpc.Handler, error) {
	controller := admission.NewController(admission.Options{Serve: serve, IsDisabled: *policyName == "disabled"})
	switch *policyName {
	case "default":
		return controller, controller.StartPollProbe()
	case "no-throttle":
		return noThrottlePolicy{controller}, controller.StartPollProbe()
	case "no-probe", "disabled":
		return controller, nil
	case "concurrency-limit":
		return &concurrencyLimitPolicy{serve: serve, refusal: wire.Encode(&wire.Status{Code: wire.CodeOverloaded})}, nil
	}
	return nil, fmt.Errorf("unknown policy %q", *policyName)
}

// runServer serves until its standard input ends, and answers each line of it.
func runServer() error {
	secret, err := auth.ParseSecret(os.Getenv(secretVariable))
	if err != nil {
		return err
	}
	response := rpc.Response{Header: wire.Encode(&wire.Status{}), Body: make([]byte, *responseSize)}
	handler, err := newPolicy(func(call *rpc.Call) {
		for start := time.Now(); time.Since(start) < *workDuration; {
			continue
		}
		call.Respond(response)
	})
	if err != nil {
		return err
	}
	server, err := rpc.NewServer(rpc.ServerOptions{Secret: secret, Handler: handler, IsPlaintext: *isPlaintext,
		LookupAccessSecret: func(string) (string, bool) { return secret.Format(), true }})
	if err != nil {
		return err
	}
	defer server.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	go func() { _ = server.Serve(listener) }()
	if *profilePath != "" {
		profile, err := os.Create(*profilePath)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return answerQueries(server, listener.Addr())
}

func answerQueries(server *rpc.Server, address net.Addr) error {
	var lastCPUTime time.Duration
	lastTime := time.Now()
	for queries := bufio.NewScanner(os.Stdin); queries.Scan(); {
		if queries.Text() == "address" {
			fmt.Println(address)
			continue
		}
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			return err
		}
		cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		fmt.Printf("cpu %.2f peak %d MB connections %d\n", float64(cpuTime-lastCPUTime)/float64(time.Since(lastTime)),
			usage.Maxrss>>10, server.GetStatistics().ConnectionCount)
		lastCPUTime, lastTime = cpuTime, time.Now()
	}
	return nil
}
