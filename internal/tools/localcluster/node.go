package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	startTimeout  = 2 * time.Minute
	livenessPath  = "/healthz"
	readinessPath = "/readyz"
	servicePath   = readinessPath + "?exclude=waiting"
	maxSeedCount  = 5
)

var zones = []string{"zone-a", "zone-b", "zone-c"}

// node is one server of the cluster.
type node struct {
	id        string
	zone      string
	firstPort int
	process   *process // The latest run, or nil. Guarded by Cluster.mutex.
}

func (n *node) getAddress() string { return formatAddress(n.firstPort + rpcPortOffset) }

func (n *node) getAdminEndpoint() string {
	return "http://" + formatAddress(n.firstPort+adminPortOffset)
}

// reserveNode appends a node to c.nodes, with the ports that the layout has for it or with new ones.
func (c *Cluster) reserveNode() error {
	index := len(c.nodes)
	added := &node{id: fmt.Sprintf("node-%d", index+1), zone: zones[index%len(zones)]}
	if index < len(c.layout.Ports) {
		added.firstPort = c.layout.Ports[index]
	} else if c.options.BasePort != 0 {
		added.firstPort = c.options.BasePort + index*portsPerNode
	}
	var reservation io.Closer
	var err error
	if added.firstPort == 0 {
		added.firstPort, reservation, err = reserveFreePorts()
	} else {
		reservation, err = reservePorts(added.firstPort)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", added.id, err)
	}
	if index == len(c.layout.Ports) {
		c.layout.Ports = append(c.layout.Ports, added.firstPort)
	}
	c.nodes, c.resources = append(c.nodes, added), append(c.resources, reservation)
	return nil
}

// describeNode returns the entry of cluster.json for n.
func (c *Cluster) describeNode(n *node) clusterfile.Node {
	var seeds []string
	for _, seed := range c.nodes {
		if seed != n && len(seeds) < maxSeedCount {
			seeds = append(seeds, seed.getAddress())
		}
	}
	s3Address := formatAddress(n.firstPort + s3PortOffset)
	entry := clusterfile.Node{ID: n.id, Zone: n.zone, Address: n.getAddress(), S3Endpoint: "http://" + s3Address,
		AdminEndpoint: n.getAdminEndpoint(), DataDirectory: c.getDataDirectory(n.id)}
	entry.Command = []string{c.options.Binary, "server", "--id", n.id, "--zone", n.zone, "--address", entry.Address,
		"--s3-listen", s3Address, "--admin-listen", formatAddress(n.firstPort + adminPortOffset),
		"--data-dir", entry.DataDirectory, "--mark-dir", cmp.Or(c.markDirectory, "none"),
		"--secret-file", c.getSecretPath(), "--join", strings.Join(seeds, ",")}
	if c.options.IsPlaintext {
		entry.Command = append(entry.Command, "--plaintext")
	}
	entry.Command = append(entry.Command, c.options.ServerArguments...)
	if n.process != nil {
		entry.PID = n.process.handle.Pid
	}
	return entry
}

func (c *Cluster) getDataDirectory(nodeID string) string { return filepath.Join(c.Directory, nodeID) }

// GetLogPath returns the file to which every run of the node appends its log.
func (c *Cluster) GetLogPath(nodeID string) string { return filepath.Join(c.Directory, nodeID+".log") }

// PrintLogs passes the last maxBytes of each node's log to logf.
func (c *Cluster) PrintLogs(logf func(format string, arguments ...any), maxBytes int) {
	for _, node := range c.GetFile().Nodes {
		content, _ := os.ReadFile(c.GetLogPath(node.ID)) // A missing log prints as empty.
		logf("end of the log of %s:\n%s", node.ID, content[max(len(content)-maxBytes, 0):])
	}
}

// launchNode starts the process of n. The caller holds c.mutex, or is Start.
func (c *Cluster) launchNode(n *node) error {
	switch {
	case c.isClosed:
		return errors.New("the cluster is closed")
	case n.process.isRunning():
		return fmt.Errorf("%s is already running", n.id)
	}
	started, err := startProcess(c.describeNode(n).Command, c.options.Environment, c.GetLogPath(n.id), c.options.CPUs)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.id, err)
	}
	n.process = started
	if onExit := c.options.OnExit; onExit != nil {
		go func() {
			if <-started.exited; !started.isExitRequested.Load() {
				onExit(n.id, fmt.Errorf("process ended with %s; see %s", started.formatExitStatus(), started.logPath))
			}
		}()
	}
	return nil
}

// waitForNodes blocks until each node has opened its store, and answers a GET of path with status 200. It fails as soon as a node exits.
func (c *Cluster) waitForNodes(ctx context.Context, nodes []*node, path string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Second}
	for remaining := nodes; len(remaining) > 0; {
		probeErr := probeEndpoint(client, remaining[0].getAdminEndpoint()+path)
		if probeErr == nil {
			remaining = remaining[1:]
			continue
		}
		if err := c.findExitedNode(nodes); err != nil {
			return err
		}
		if err := clock.Sleep(ctx, 10*time.Millisecond); err != nil {
			return fmt.Errorf("wait for %s: %w (%w); see %s", remaining[0].id, err, probeErr, c.GetLogPath(remaining[0].id))
		}
	}
	return nil
}

func (c *Cluster) findExitedNode(nodes []*node) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range nodes {
		if !node.process.isRunning() {
			return fmt.Errorf("%s: %w", node.id, node.process.describeExit())
		}
	}
	return nil
}

func probeEndpoint(client *http.Client, url string) error {
	response, err := client.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK || strings.HasPrefix(string(body), "starting:") {
		return fmt.Errorf("%s answers %s: %s", url, response.Status, strings.TrimSpace(string(body)))
	}
	return err
}
