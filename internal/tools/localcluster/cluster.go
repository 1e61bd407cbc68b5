// Package localcluster runs a cluster of real server processes on loopback, and injects faults into it.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/app/server"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/auth"
)

const defaultNodeCount = 6

// Options configure Start.
type Options struct {
	Binary    string // The reelstore executable. Default: the running one.
	Directory string // For data, logs and cluster.json. Default: a new temporary directory, which Close deletes.
	// NodeCount is the size of the cluster. Default: that of the cluster in Directory, or 6. A larger count adds nodes.
	NodeCount       int
	BasePort        int      // The first of three ports per node. Default: free ports.
	ServerArguments []string // Appended to each node's command.
	Environment     []string // NAME=value pairs added to each node's environment.
	IsPlaintext     bool     // No TLS on the native protocol.
	CPUs            []int    // The CPUs that all nodes share. Default: those of this process.
	// IsAsynchronous makes Start return once the processes of an initialized cluster run, although they may not serve yet.
	IsAsynchronous bool
	// OnExit is called, on any goroutine, when a node exits without a call to this package. It may be nil.
	OnExit func(nodeID string, reason error)
}

// Cluster is a set of running servers. Its methods are safe for concurrent use.
type Cluster struct {
	// File is the content of FilePath. Methods that start a node replace it, so use GetFile concurrently with those.
	File      *clusterfile.File
	FilePath  string
	Directory string
	Secret    auth.Secret

	options       Options
	isTemporary   bool
	markDirectory string // "" if this system has no tmpfs.

	mutex     sync.Mutex
	layout    layout
	nodes     []*node
	resources []io.Closer // The directory lock and the port reservations.
	isClosed  bool
}

// IsCreated reports whether directory holds a cluster.
func IsCreated(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, layoutFileName))
	return err == nil
}

// Start starts the cluster in options.Directory, which it initializes on first use. It returns when every node serves,
// after writing cluster.json. ctx bounds only the start. The nodes are killed if this process dies.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{options: options}
	err := c.openDirectory()
	if err == nil {
		err = c.startNodes(ctx)
	}
	if err != nil {
		c.killNodes()
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) openDirectory() (err error) {
	if c.options.Binary == "" {
		c.options.Binary, err = os.Executable()
	} else {
		c.options.Binary, err = filepath.Abs(c.options.Binary)
	}
	if err == nil && c.options.Directory == "" {
		c.options.Directory, err = os.MkdirTemp("", "reelstore-")
		c.isTemporary = err == nil
	}
	if err == nil {
		c.Directory, err = filepath.Abs(c.options.Directory)
	}
	if err == nil {
		err = os.MkdirAll(c.Directory, 0o700)
	}
	if err != nil {
		return err
	}
	lock, err := lockDirectory(c.Directory)
	if err != nil {
		return err
	}
	c.resources = append(c.resources, lock)
	c.FilePath = filepath.Join(c.Directory, "cluster.json")
	if _, err := os.Stat(c.FilePath); err == nil && !IsCreated(c.Directory) {
		return fmt.Errorf("%s belongs to a cluster that is not local; choose another directory", c.FilePath)
	}
	if c.layout, err = loadLayout(c.Directory); err != nil {
		return err
	}
	if err := server.CreateSecretFile(c.getSecretPath()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	secrets, err := server.ReadSecretFile(c.getSecretPath())
	if err != nil {
		return err
	}
	c.Secret = secrets[0]
	c.markDirectory, err = prepareMarkDirectory(c.Directory)
	return err
}

func (c *Cluster) getSecretPath() string { return filepath.Join(c.Directory, "cluster.secret") }

func (c *Cluster) startNodes(ctx context.Context) error {
	existingCount := len(c.layout.Ports)
	nodeCount := cmp.Or(c.options.NodeCount, existingCount, defaultNodeCount)
	switch {
	case nodeCount < routing.CopyCount:
		return fmt.Errorf("a cluster needs at least %d nodes; got %d", routing.CopyCount, nodeCount)
	case c.options.BasePort < 0 || c.options.BasePort+nodeCount*portsPerNode > 1<<16:
		return fmt.Errorf("base port %d leaves no room for %d nodes with %d ports each", c.options.BasePort, nodeCount, portsPerNode)
	case nodeCount < existingCount:
		return fmt.Errorf("the cluster in %s has %d nodes, and cannot be reopened with %d", c.Directory, existingCount, nodeCount)
	case existingCount > 0 && c.options.BasePort != 0 && c.options.BasePort != c.layout.Ports[0]:
		return fmt.Errorf("the cluster in %s has base port %d, and cannot be reopened with %d", c.Directory, c.layout.Ports[0], c.options.BasePort)
	}
	for range nodeCount {
		if err := c.reserveNode(); err != nil {
			return err
		}
	}
	if err := c.layout.saveFile(c.Directory); err != nil {
		return err
	}
	// Scripts wait for cluster.json to appear, so that of an earlier run must not stay.
	if err := os.RemoveAll(c.FilePath); err != nil {
		return err
	}
	for _, node := range c.nodes {
		if err := c.launchNode(node); err != nil {
			return err
		}
	}
	if c.layout.AccessKey == "" {
		if err := c.initializeNodes(ctx); err != nil {
			return err
		}
	} else if c.options.IsAsynchronous {
		return c.saveFile()
	}
	if err := c.waitForNodes(ctx, c.nodes, servicePath); err != nil {
		return err
	}
	return c.saveFile()
}

func (c *Cluster) initializeNodes(ctx context.Context) error {
	if err := c.waitForNodes(ctx, c.nodes, livenessPath); err != nil {
		return err
	}
	var addresses []string
	for _, node := range c.nodes {
		addresses = append(addresses, node.getAddress())
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	file, _, err := server.InitializeCluster(ctx, auth.Secrets{c.Secret}, addresses, c.options.IsPlaintext, func(error) {})
	if err != nil {
		return fmt.Errorf("%w; the logs are in %s", err, c.Directory)
	}
	c.layout.AccessKey, c.layout.SecretKey = file.AccessKey, file.SecretKey
	return c.layout.saveFile(c.Directory)
}

// saveFile replaces c.File and cluster.json. The caller holds c.mutex, or is Start.
func (c *Cluster) saveFile() error {
	file := &clusterfile.File{AccessKey: c.layout.AccessKey, SecretKey: c.layout.SecretKey,
		CACertificate: c.Secret.GetCACertificate(), IsPlaintext: c.options.IsPlaintext}
	for _, node := range c.nodes {
		file.Nodes = append(file.Nodes, c.describeNode(node))
	}
	c.File = file
	return file.Save(c.FilePath)
}

// GetFile returns the current content of cluster.json, which the caller must not modify.
func (c *Cluster) GetFile() *clusterfile.File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.File
}

// Close stops the nodes gracefully. It keeps their data and marks, so that Start resumes, unless Start created the directory.
func (c *Cluster) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	c.isClosed = true
	errs := make([]error, len(c.nodes))
	var group sync.WaitGroup
	for index, node := range c.nodes {
		group.Go(func() {
			if err := node.process.stop(); err != nil {
				errs[index] = fmt.Errorf("stop %s: %w", node.id, err)
			}
		})
	}
	group.Wait()
	for _, resource := range c.resources {
		errs = append(errs, resource.Close())
	}
	if c.isTemporary {
		errs = append(errs, c.removeFiles())
	}
	return errors.Join(errs...)
}

// Destroy kills the nodes, and deletes the cluster's directory and its marks. It may follow Close.
func (c *Cluster) Destroy() error {
	c.killNodes()
	return errors.Join(c.Close(), c.removeFiles())
}

func (c *Cluster) killNodes() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.nodes {
		node.process.kill()
	}
}

func (c *Cluster) removeFiles() error {
	return errors.Join(os.RemoveAll(c.markDirectory), os.RemoveAll(c.Directory))
}
