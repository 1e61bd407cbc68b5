// Command loadtest measures packages rpc and admission without the rest of a node. It starts a copy of itself as the
// server, whose handler spins for a set time, and drives it through a normal, an overloaded and a normal phase.
// It needs Linux and taskset.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/auth"
)

const (
	secretVariable = "REELSTORE_LOADTEST_SECRET"
	accessKey      = "loadtest"
)

var (
	serverCPUs       = flag.String("server-cpus", "0", "CPU list of the server, as for taskset")
	policyName       = flag.String("policy", "default", "default, no-probe, no-throttle, concurrency-limit or disabled")
	workDuration     = flag.Duration("work", 20*time.Microsecond, "CPU time of the handler")
	requestSize      = flag.Int("request-size", 0, "bytes in a request body")
	responseSize     = flag.Int("response-size", 6700, "bytes in a response body")
	isPlaintext      = flag.Bool("plaintext", false, "turn TLS off")
	connectionCount  = flag.Int("connections", 64, "number of clients, each with its own pool")
	normalRate       = flag.Int("normal-rate", 5000, "requests per second to 100 other buckets, throughout")
	overloadRate     = flag.Int("overload-rate", 0, "open-loop requests per second to one bucket, in the middle phase")
	depth            = flag.Int("depth", 0, "closed-loop requests in flight per client to that bucket, in the middle phase")
	attemptCount     = flag.Int("attempts", 1, "attempts per open-loop request, without backoff")
	phaseDuration    = flag.Duration("duration", 4*time.Second, "measured duration of the middle phase")
	shouldReconnect  = flag.Bool("reconnect", false, "drop all connections at the start of the middle phase")
	ignoresThrottles = flag.Bool("ignore-throttles", false, "send requests that the server has throttled")
	profilePath      = flag.String("cpu-profile", "", "file for the server's CPU profile")
)

func main() {
	flag.Parse()
	run := runExperiment
	if os.Getenv(secretVariable) != "" {
		run = runServer
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func runExperiment() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	secret := auth.GenerateSecret()
	server := exec.Command("taskset", append([]string{"-c", *serverCPUs, executable}, os.Args[1:]...)...)
	server.Env, server.Stderr = append(os.Environ(), secretVariable+"="+secret.Format()), os.Stderr
	input, err := server.StdinPipe()
	if err != nil {
		return err
	}
	output, err := server.StdoutPipe()
	if err != nil {
		return err
	}
	if err := server.Start(); err != nil {
		return fmt.Errorf("start server: %w", err)
	}
	lines := bufio.NewScanner(output)
	queryServer := func(query string) string {
		fmt.Fprintln(input, query)
		lines.Scan()
		return strings.TrimSpace(lines.Text())
	}
	err = generateLoad(secret, queryServer("address"), func() string { return queryServer("usage") })
	input.Close()
	if err != nil {
		return err
	}
	return server.Wait()
}
