// Features times every object operation through the Go client, S3 and the CLI, on a local cluster of three nodes, and
// checks every answer. journal/measurements/operation-speed.md describes its use.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

type settings struct {
	binary, cacheSize, interfaceNames string
	sizes, serverCPUs                 []int
	dataBytes, maxObjectCount         int
	concurrency                       int
}

func main() {
	s := settings{sizes: []int{6_700, 67_000, 6_700_000, 67_000_000}}
	flag.StringVar(&s.binary, "binary", "reelstore", "the reelstore executable")
	flag.StringVar(&s.cacheSize, "cache-size", "16MiB", "--cache-size of each node")
	flag.StringVar(&s.interfaceNames, "interfaces", "go,s3,cli", "comma-separated: go, s3, cli")
	flag.Func("sizes", "comma-separated object sizes in bytes (default 6700,67000,6700000,67000000)", createListParser(&s.sizes, 16))
	flag.Func("server-cpus", "comma-separated CPUs that the nodes share (default: those of this process)", createListParser(&s.serverCPUs, 0))
	flag.IntVar(&s.dataBytes, "data-bytes", 540_000_000, "total size of the objects of one interface and size")
	flag.IntVar(&s.maxObjectCount, "max-objects", 10_000, "upper limit on their count; the CLI uses a fiftieth")
	flag.IntVar(&s.concurrency, "concurrency", 8, "operations in flight")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, &s)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "features:", err)
		os.Exit(1)
	}
}

func createListParser(values *[]int, minimum int) func(string) error {
	return func(list string) error {
		*values = nil
		for text := range strings.SplitSeq(list, ",") {
			value, err := strconv.Atoi(text)
			if err != nil || value < minimum {
				return fmt.Errorf("%q is not an integer of at least %d", text, minimum)
			}
			*values = append(*values, value)
		}
		return nil
	}
}

func runBenchmark(ctx context.Context, s *settings) error {
	if min(s.dataBytes, s.maxObjectCount, s.concurrency) < 1 {
		return fmt.Errorf("--data-bytes %d, --max-objects %d and --concurrency %d must be positive", s.dataBytes, s.maxObjectCount, s.concurrency)
	}
	printHeader()
	for _, size := range s.sizes {
		for name := range strings.SplitSeq(s.interfaceNames, ",") {
			if err := measureInterface(ctx, s, name, size); err != nil {
				return fmt.Errorf("%s with objects of %d bytes: %w", name, size, err)
			}
		}
	}
	return nil
}

// measureInterface uses a new cluster, so that the disk holds the data of only one interface and size.
func measureInterface(ctx context.Context, s *settings, name string, size int) error {
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: s.binary, NodeCount: 3, CPUs: s.serverCPUs,
		ServerArguments: []string{"--cache-size", s.cacheSize}, Environment: []string{"GOMAXPROCS=3"}})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Destroy() }() // The data is temporary.
	native, err := openGoStore(ctx, cluster.FilePath)
	if err != nil {
		return err
	}
	defer native.Close()
	var target store
	objectCount := min(s.dataBytes/size, s.maxObjectCount)
	switch name {
	case "go":
		target = native
	case "s3":
		target = newS3Store(cluster.File)
	case "cli":
		target, objectCount = cliStore{s.binary, cluster.FilePath}, min(objectCount, s.maxObjectCount/50)
	default:
		return fmt.Errorf("unknown interface %q; see --help", name)
	}
	for _, current := range listSteps(target, newDataSet(size, max(objectCount, 1))) {
		result, err := measureStep(ctx, cluster, current, s.concurrency)
		if err != nil {
			return fmt.Errorf("%s: %w", current.name, err)
		}
		result.printRow(name, size, current)
	}
	return nil
}
