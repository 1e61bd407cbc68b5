package localcluster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/reelhouse/reelstore/internal/app/server"
)

// ownerLinkName is a symbolic link, in a cluster's mark directory, to the cluster's directory.
const ownerLinkName = "cluster"

// prepareMarkDirectory returns the directory for the marks of the cluster in clusterDirectory, or "" if this system has
// no tmpfs for them. It also removes the marks of local clusters whose directories have been deleted.
func prepareMarkDirectory(clusterDirectory string) (string, error) {
	parent, err := server.PrepareDefaultMarkDirectory()
	if err != nil {
		return "", nil // The nodes are as safe without marks, and recover after each restart.
	}
	links, _ := filepath.Glob(filepath.Join(parent, "local-*", ownerLinkName)) // The pattern is well-formed.
	for _, link := range links {
		if _, err := os.Stat(link); errors.Is(err, fs.ErrNotExist) {
			os.RemoveAll(filepath.Dir(link))
		}
	}
	pathHash := sha256.Sum256([]byte(clusterDirectory))
	directory := filepath.Join(parent, fmt.Sprintf("local-%x", pathHash[:8]))
	if !IsCreated(clusterDirectory) {
		os.RemoveAll(directory) // These are the marks of a deleted cluster that had the same path.
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	if err := os.Symlink(clusterDirectory, filepath.Join(directory, ownerLinkName)); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return directory, nil
}

// GetMarkPath returns the path of a node's high-water mark, or "" if the nodes keep none.
func (c *Cluster) GetMarkPath(nodeID string) string {
	if c.markDirectory == "" {
		return ""
	}
	return server.GetMarkPath(c.markDirectory, nodeID, c.getDataDirectory(nodeID))
}
