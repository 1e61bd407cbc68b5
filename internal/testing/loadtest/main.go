// Command loadtest measures forwarding and cache nodes on a local cluster whose nodes are pinned to one core each. It
// sends open-loop reads of one key per bucket while a writer overwrites that key, and checks every answer. It needs
// Linux and taskset. journal/designs/connection-fan-out.md and journal/designs/hot-buckets.md hold its results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

type options struct {
	binary                                                            string
	nodeCount, firstCPU, bucketCount, clientCount, poolSize, bodySize int
	steps                                                             []step
}

// step is one phase of constant load.
type step struct {
	rate         int
	duration     time.Duration
	pausesSource bool
}

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "reelstore", "path of the server binary")
	flag.IntVar(&o.nodeCount, "nodes", 12, "number of nodes")
	flag.IntVar(&o.firstCPU, "first-cpu", 0, "CPU of the first node; the others follow it")
	flag.IntVar(&o.bucketCount, "buckets", 1, "number of buckets, which are read uniformly")
	flag.IntVar(&o.clientCount, "clients", 1000, "number of clients, each with its own connections")
	flag.IntVar(&o.poolSize, "pool", 256, "connections per client")
	flag.IntVar(&o.bodySize, "size", 6700, "object size in bytes, from 8 to 262144")
	flag.Func("step", "RATE,DURATION[,pause]; may be repeated. pause freezes one source of the first bucket", func(text string) error {
		fields := append(strings.Split(text, ","), "", "")
		rate, rateErr := strconv.Atoi(fields[0])
		duration, durationErr := time.ParseDuration(fields[1])
		o.steps = append(o.steps, step{rate, duration, fields[2] == "pause"})
		return errors.Join(rateErr, durationErr)
	})
	flag.Parse()
	if err := runTest(o); err != nil {
		log.Fatal(err)
	}
}

func runTest(o options) (err error) {
	if len(o.steps) == 0 || o.bodySize < counterSize || min(o.bucketCount, o.clientCount, o.poolSize) < 1 {
		return errors.New("expected at least one -step, a -size of 8 or more, and positive counts")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: o.binary, NodeCount: o.nodeCount, Environment: []string{"GOMAXPROCS=1", "GOGC=", "GOMEMLIMIT="}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Destroy()) }()
	for index, node := range cluster.File.Nodes {
		if output, err := exec.Command("taskset", "-acp", strconv.Itoa(o.firstCPU+index), strconv.Itoa(node.PID)).CombinedOutput(); err != nil {
			return fmt.Errorf("pin node %s: %w: %s", node.ID, err, output)
		}
	}
	load, err := startGenerator(ctx, cluster, o)
	if err != nil {
		return err
	}
	defer load.close()
	fmt.Println("offered/s  served/s  failed  p50_ms  p99_ms  attempts/read  forwarded  nodes  connections  server_us/read")
	for _, current := range o.steps {
		if err := load.runStep(ctx, current); err != nil {
			return err
		}
	}
	return nil
}

// measureServerCPU returns the CPU time of all nodes.
func measureServerCPU(cluster *localcluster.Cluster) (total time.Duration) {
	const userTimeField, tick = 13, 10 * time.Millisecond
	for _, node := range cluster.File.Nodes {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.PID)) // A node that has exited counts as idle.
		if fields := strings.Fields(string(stat)); len(fields) > userTimeField+1 {
			userTicks, _ := strconv.Atoi(fields[userTimeField])
			systemTicks, _ := strconv.Atoi(fields[userTimeField+1])
			total += time.Duration(userTicks+systemTicks) * tick
		}
	}
	return total
}
