package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

const layoutFileName = "layout.json"

// layout is what a cluster directory remembers between runs. It is apart from cluster.json, whose appearance tells
// scripts that the cluster serves.
type layout struct {
	AccessKey string `json:"access_key"` // "" until the cluster has been initialized.
	SecretKey string `json:"secret_key"`
	Ports     []int  `json:"ports"` // The first port of each node.
}

func loadLayout(directory string) (layout, error) {
	var loaded layout
	path := filepath.Join(directory, layoutFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return loaded, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &loaded)
	}
	if err != nil {
		return loaded, fmt.Errorf("read %s: %w", path, err)
	}
	return loaded, nil
}

func (l *layout) saveFile(directory string) error {
	content, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, layoutFileName), content, 0o600)
}

// lockDirectory keeps other clusters out of directory until the returned file is closed.
func lockDirectory(directory string) (*os.File, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("a cluster is already running in %s", directory)
		}
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return file, nil
}
