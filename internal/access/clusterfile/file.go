// Package clusterfile reads and writes cluster.json, which tells a client where a cluster is and how to authenticate.
package clusterfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// Where commands and clients look for the file unless they are given a path.
const (
	PathVariable = "REELSTORE_CLUSTER"
	DefaultPath  = ".reelstore/cluster.json"
)

// File is the content of cluster.json.
type File struct {
	AccessKey     string `json:"access_key"`
	SecretKey     string `json:"secret_key"`
	SessionToken  string `json:"session_token,omitempty"` // Of temporary credentials.
	CACertificate string `json:"ca_certificate"`          // PEM.
	IsPlaintext   bool   `json:"plaintext,omitempty"`
	Nodes         []Node `json:"nodes"`
}

// Node describes one server. Clients need only Address.
type Node struct {
	ID            string   `json:"id"`
	PID           int      `json:"pid"`
	Address       string   `json:"address"`
	S3Endpoint    string   `json:"s3_endpoint"`
	AdminEndpoint string   `json:"admin_endpoint,omitempty"` // URL of the metrics, the health checks and the console.
	DataDirectory string   `json:"data_directory"`
	Zone          string   `json:"zone"`
	Command       []string `json:"command"` // Starts the node again.
}

// ResolvePath returns path, or if that is empty the value of PathVariable, or else DefaultPath.
func ResolvePath(path string) string { return cmp.Or(path, os.Getenv(PathVariable), DefaultPath) }

// Load reads and validates the file at path.
func Load(path string) (*File, error) {
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	file := new(File)
	if err := json.Unmarshal(content, file); err != nil {
		return nil, fmt.Errorf("cluster file %s: line %d: %w", path, findErrorLine(content, err), err)
	}
	if err := file.Validate(); err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return file, nil
}

// findErrorLine returns the number of the line of content at which json.Unmarshal has failed with err.
func findErrorLine(content []byte, err error) int {
	if syntaxError, isFound := errors.AsType[*json.SyntaxError](err); isFound {
		content = content[:max(syntaxError.Offset-1, 0)]
	} else if typeError, isFound := errors.AsType[*json.UnmarshalTypeError](err); isFound {
		content = content[:typeError.Offset]
	}
	return 1 + bytes.Count(content, []byte("\n"))
}

// Validate returns an error unless a client can connect with f.
func (f *File) Validate() error {
	if f.AccessKey == "" || f.SecretKey == "" {
		return errors.New("the access key or the secret key is empty")
	}
	if len(f.Nodes) == 0 {
		return errors.New("no node is listed")
	}
	for index, node := range f.Nodes {
		if node.Address == "" {
			return fmt.Errorf("node at index %d has no address", index)
		}
		if _, _, err := net.SplitHostPort(node.Address); err != nil {
			return fmt.Errorf("node at index %d: %w", index, err)
		}
	}
	return nil
}

// Save replaces the file at path atomically and durably, with mode 0600.
func (f *File) Save(path string) error { return f.saveFile(path, syncDirectory) }

func (f *File) saveFile(path string, syncDirectory func(directory string) error) error {
	content, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return fmt.Errorf("encode cluster file: %w", err)
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err == nil {
		defer func() { _ = pending.Cleanup() }() // It does nothing after the replacement.
		if _, err = pending.Write(append(content, '\n')); err == nil {
			err = pending.CloseAtomicallyReplace()
		}
	}
	if err == nil {
		err = syncAncestors(path, syncDirectory)
	}
	if err != nil {
		return fmt.Errorf("write cluster file %s: %w", path, err)
	}
	return nil
}

// syncAncestors syncs every directory above path, because the caller may have just created them.
func syncAncestors(path string, syncDirectory func(directory string) error) error {
	path, err := filepath.Abs(path)
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		err = syncDirectory(filepath.Dir(path))
	}
	return err
}

// syncDirectory skips a directory that is not readable, or whose file system has no such operation.
func syncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// ListAddresses returns the address of each node.
func (f *File) ListAddresses() []string {
	addresses := make([]string, len(f.Nodes))
	for index, node := range f.Nodes {
		addresses[index] = node.Address
	}
	return addresses
}

// NewPoolOptions returns the options of a pool that authenticates with the file's access key.
func (f *File) NewPoolOptions() (rpc.PoolOptions, error) {
	credentials, err := rpc.NewClientCredentials(f.CACertificate, f.AccessKey, f.SecretKey)
	if err == nil {
		credentials, err = credentials.WithSessionToken(f.SessionToken)
	}
	if err != nil {
		return rpc.PoolOptions{}, fmt.Errorf("load credentials: %w", err)
	}
	return rpc.PoolOptions{Credentials: credentials, IsPlaintext: f.IsPlaintext}, nil
}
