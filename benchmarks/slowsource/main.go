// Command slowsource offers one bucket a steady load of each kind of request from each kind of client, checks every
// answer, and prints the latencies of each interval. The operator slows a source meanwhile. See journal/measurements/slow-source-latency.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func main() {
	clusterPath := flag.String("cluster", "cluster.json", "cluster file of at least four nodes")
	sources := flag.String("sources", "", "IDs of the bucket's three sources, separated by commas; S3 requests avoid the first")
	bucket := flag.String("bucket", "slow-source", "bucket name")
	shouldPreload := flag.Bool("preload", false, "create and fill the bucket first")
	interval := flag.Duration("interval", 20*time.Second, "time that each line covers")
	duration := flag.Duration("duration", time.Minute, "duration of the load")
	flag.Parse()
	if err := runBenchmark(*clusterPath, strings.Split(*sources, ","), testBucket(*bucket), *shouldPreload, *interval, *duration); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(clusterPath string, sourceIDs []string, bucket testBucket, shouldPreload bool, interval, duration time.Duration) error {
	file, err := clusterfile.Load(clusterPath)
	if err != nil {
		return err
	}
	clients, err := createClients(file, sourceIDs)
	if err == nil && shouldPreload {
		err = bucket.preloadObjects(clients.appServers[0], sourceIDs)
	}
	if err != nil {
		return err
	}
	streams := []*stream{
		{name: "app read", rate: 200, clients: clients.appServers, perform: bucket.readSmallObject},
		{name: "app upload", rate: 30, clients: clients.appServers, perform: bucket.uploadSmallObject},
		{name: "app list", rate: 20, clients: clients.appServers, perform: bucket.listObjects},
		{name: "phone read", rate: 200, clients: clients.phones, perform: bucket.readSmallObject},
		{name: "phone upload", rate: 20, clients: clients.phones, perform: bucket.uploadSmallObject},
		{name: "forward read", rate: 60, clients: clients.forwardedPhones, perform: bucket.readSmallObject},
		{name: "forward upload", rate: 15, clients: clients.forwardedPhones, perform: bucket.uploadSmallObject},
		{name: "S3 read", rate: 60, clients: clients.s3Clients, perform: bucket.readSmallObject},
		{name: "S3 upload", rate: 15, clients: clients.s3Clients, perform: bucket.uploadSmallObject},
		{name: "large read", rate: 1, clients: clients.appServers, perform: bucket.readLargeObject},
		{name: "large upload", rate: 0.5, clients: clients.appServers, perform: bucket.uploadLargeObject},
	}
	ctx, cancel := context.WithTimeout(context.Background(), duration+time.Second)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	fmt.Print("Median/p99 in ms, and failures in parentheses.\n        ")
	for _, current := range streams {
		fmt.Printf(" %14s", current.name)
		group.Go(func() error { return current.offerLoad(ctx) })
	}
	for ticks := time.Tick(interval); ; {
		fmt.Println()
		select {
		case now := <-ticks:
			fmt.Print(now.Format(time.TimeOnly))
			for _, current := range streams {
				fmt.Printf(" %14s", current.takeSummary())
			}
		case <-ctx.Done():
			return group.Wait()
		}
	}
}

// clientGroups holds the clients of each kind. The forwarded phones know only the nodes that are not sources.
type clientGroups struct{ appServers, phones, forwardedPhones, s3Clients []driver.Driver }

func createClients(file *clusterfile.File, sourceIDs []string) (groups clientGroups, err error) {
	var forwarders []string
	for _, node := range file.Nodes {
		if !slices.Contains(sourceIDs, node.ID) {
			forwarders = append(forwarders, node.Address)
		}
		if node.ID != sourceIDs[0] {
			client, err := driver.NewHTTP("s3", driver.HTTPOptions{Endpoints: []string{node.S3Endpoint}, AccessKey: file.AccessKey,
				SecretKey: file.SecretKey, Region: "us-east-1", MaxConnections: 64, Timeout: dispatch.DefaultTimeout, OnRequest: func(_, _ string) {}})
			if err != nil {
				return groups, err
			}
			groups.s3Clients = append(groups.s3Clients, client)
		}
	}
	if len(sourceIDs) != 3 || len(forwarders) != len(file.Nodes)-3 || len(forwarders) == 0 {
		return groups, errors.New("-sources must name three nodes of a cluster of at least four")
	}
	options, err := file.NewPoolOptions()
	if err != nil {
		return groups, err
	}
	groups.appServers = createNativeClients(4, options, 256, file.ListAddresses())
	groups.phones = createNativeClients(400, options, 4, file.ListAddresses())
	groups.forwardedPhones = createNativeClients(200, options, 4, forwarders)
	return groups, nil
}

func createNativeClients(count int, options rpc.PoolOptions, maxConnections int, seeds []string) (clients []driver.Driver) {
	options.MaxConnections = maxConnections
	for range count {
		clients = append(clients, driver.NewNative(options, dispatch.Options{Seeds: seeds}))
	}
	return clients
}
