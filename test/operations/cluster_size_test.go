package operations

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

var (
	manyNodeCount   = flag.Int("nodes", 300, "`count` of nodes in BenchmarkManyNodes")
	manyBucketCount = flag.Int("buckets", 20_000, "`count` of buckets in BenchmarkManyNodes")
)

// As in the preload of `reelstore bench`.
const (
	maxRequestsInFlight = 256
	creationNodeCount   = 8
)

// BenchmarkManyNodes prints what each admin operation costs the median and the busiest node of a large cluster with
// empty buckets. Run it with -benchtime 1x. It needs ss from iproute2, and about 100 MB of memory per node.
func BenchmarkManyNodes(b *testing.B) {
	for b.Loop() {
		ctx, start := b.Context(), time.Now()
		cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: binaryPath, NodeCount: *manyNodeCount,
			ServerArguments: []string{"--discard-grace", "1s", "--cache-size", "16MiB"}, Environment: []string{"GOMAXPROCS=1", "GOGC=50"}})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, cluster.Destroy()) })
		meter := &costMeter{b: b, cluster: cluster, cpuSeconds: map[int]float64{}}
		meter.printCost("start", time.Since(start))
		admins := openAdminClients(b, cluster)
		measureStep := func(name string, count int, perform func(admin *adminapi.Client, index int) error) {
			var group errgroup.Group
			group.SetLimit(maxRequestsInFlight)
			start := time.Now()
			for index := range count {
				group.Go(func() error { return perform(admins[index%len(admins)], index) })
			}
			err := group.Wait()
			meter.printCost(name, time.Since(start))
			require.NoError(b, err)
		}
		sleep := func(*adminapi.Client, int) error { time.Sleep(10 * time.Second); return nil }

		measureStep("create", *manyBucketCount, func(_ *adminapi.Client, index int) error {
			return getError(admins[len(admins)-1-index%creationNodeCount].CreateBucket(ctx, adminapi.CreateBucketRequest{Name: formatBucketName(index)}))
		})
		measureStep("list configs", len(admins), func(admin *adminapi.Client, _ int) error { return getError(admin.ListConfigs(ctx, "")) })
		configs, err := admins[0].ListConfigs(ctx, "")
		require.NoError(b, err)
		require.Len(b, configs, *manyBucketCount)
		measureStep("settle", 1, sleep)
		measureStep("idle", 1, sleep)
		measureStep("status", 1, func(admin *adminapi.Client, _ int) error {
			return getError(admin.GetStatus(ctx, adminapi.StatusRequest{}))
		})
		measureStep("200 moves", 200, func(admin *adminapi.Client, index int) error { return moveFirstSource(ctx, admin, configs[index]) })
		measureStep("10 drains", 10, func(admin *adminapi.Client, index int) error {
			nodeID := configs[index].Sources[1].NodeID
			if _, err := admin.DrainNode(ctx, adminapi.DrainRequest{NodeID: nodeID}); err != nil {
				return err
			}
			return admin.WaitForDrain(ctx, nodeID, nil)
		})
	}
}

// openAdminClients returns three clients for each seven nodes. Each calls another node.
func openAdminClients(b *testing.B, cluster *localcluster.Cluster) (admins []*adminapi.Client) {
	options, err := cluster.File.NewPoolOptions()
	require.NoError(b, err)
	addresses := cluster.File.ListAddresses()
	options.MaxConnections = len(addresses)
	pool := rpc.NewPool(options)
	b.Cleanup(pool.Close)
	for index := range len(addresses) * 3 / 7 {
		admins = append(admins, adminapi.NewClient(pool, addresses[index:]))
	}
	return admins
}

func moveFirstSource(ctx context.Context, admin *adminapi.Client, config *routing.Config) error {
	started, err := admin.MoveBucket(ctx, adminapi.MoveRequest{Name: config.Name, From: config.Sources[0].NodeID})
	if err != nil {
		return err
	}
	return getError(admin.WaitForMove(ctx, started, nil))
}

// costMeter holds the nodes' counters at the end of the previous step.
type costMeter struct {
	b            *testing.B
	cluster      *localcluster.Cluster
	packetCounts map[string]int  // By socket.
	cpuSeconds   map[int]float64 // By process ID.
}

var socketPattern = regexp.MustCompile(`(?m)^\S+ +\d+ +\d+ +(\S+) +(\S+) +users:.*?pid=(\d+).*? segs_out:(\d+) segs_in:(\d+)`)

// countPackets returns, by process ID, the packets sent and received since the last call on sockets that are still open.
func (m *costMeter) countPackets() map[int]int {
	output, err := exec.Command("ss", "--tcp", "--info", "--numeric", "--processes", "--oneline").Output()
	require.NoError(m.b, err)
	previous, byProcess := m.packetCounts, map[int]int{}
	m.packetCounts = map[string]int{}
	for _, match := range socketPattern.FindAllStringSubmatch(string(output), -1) {
		var numbers [3]int
		for index := range numbers {
			numbers[index], _ = strconv.Atoi(match[3+index])
		}
		socket, packetCount := match[1]+" "+match[2], numbers[1]+numbers[2]
		m.packetCounts[socket] = packetCount
		byProcess[numbers[0]] += packetCount - previous[socket]
	}
	return byProcess
}

func (m *costMeter) printCost(step string, duration time.Duration) {
	var packetCounts, memoryBytes []int
	var cpuSeconds []float64
	byProcess := m.countPackets()
	for _, node := range m.cluster.File.Nodes {
		status := readProcessStatus(m.b, node.PID)
		packetCounts, memoryBytes = append(packetCounts, byProcess[node.PID]), append(memoryBytes, status.ResidentMemory())
		cpuSeconds, m.cpuSeconds[node.PID] = append(cpuSeconds, status.CPUTime()-m.cpuSeconds[node.PID]), status.CPUTime()
	}
	slices.Sort(packetCounts)
	slices.Sort(cpuSeconds)
	median := len(packetCounts) / 2
	fmt.Printf("%-12s %5.1f s; packets: median %d, highest %d; CPU: median %.2f s, highest %.2f s; highest memory %d MB\n", step, duration.Seconds(),
		packetCounts[median], slices.Max(packetCounts), cpuSeconds[median], slices.Max(cpuSeconds), slices.Max(memoryBytes)/1e6)
}

func readProcessStatus(b *testing.B, pid int) procfs.ProcStat {
	process, err := procfs.NewProc(pid)
	require.NoError(b, err)
	status, err := process.Stat()
	require.NoError(b, err)
	return status
}
