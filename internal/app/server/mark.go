package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/reelhouse/reelstore/internal/storage"
)

// noMarkDirectory is the value of --mark-dir that keeps no mark. Every start then counts as a reboot: safe, but the
// node has to recover before it votes.
const noMarkDirectory = "none"

// PrepareDefaultMarkDirectory creates this user's directory for marks. It fails on a system without a tmpfs for it.
func PrepareDefaultMarkDirectory() (string, error) {
	directory := fmt.Sprintf("/dev/shm/reelstore-%d", os.Getuid())
	if err := checkVolatileFilesystem(filepath.Dir(directory)); err != nil {
		return "", err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	// Anyone may create a name in /dev/shm, and whoever controls a mark can make a restored disk look current.
	info, err := os.Lstat(directory)
	if err != nil {
		return "", err
	}
	owner, hasOwner := info.Sys().(*syscall.Stat_t)
	if !info.IsDir() || !hasOwner || int(owner.Uid) != os.Getuid() || info.Mode().Perm()&0o022 != 0 {
		return "", fmt.Errorf("%s is not a directory that only user %d can write", directory, os.Getuid())
	}
	return directory, nil
}

// GetMarkPath returns the path in markDirectory of the mark of nodeID, whose data is at the absolute path dataDirectory.
func GetMarkPath(markDirectory, nodeID, dataDirectory string) string {
	pathHash := sha256.Sum256([]byte(dataDirectory))
	return filepath.Join(markDirectory, fmt.Sprintf("%s-%x.mark", nodeID, pathHash[:8]))
}

// openMark returns the node's high-water mark and the function that releases it.
func openMark(config *Config, logger *slog.Logger) (storage.Mark, func() error, error) {
	markDirectory, err := prepareMarkDirectory(config, logger)
	if err != nil {
		return nil, nil, fmt.Errorf("--mark-dir: %w", err)
	}
	if markDirectory == noMarkDirectory {
		return new(storage.MemoryMark), func() error { return nil }, nil
	}
	path := GetMarkPath(markDirectory, config.NodeID, config.DataDirectory)
	if err := removeOtherMarks(path, config.NodeID); err != nil {
		return nil, nil, err
	}
	mark, err := storage.OpenFileMark(path)
	if err != nil {
		return nil, nil, err
	}
	return mark, mark.Close, nil
}

// removeOtherMarks deletes the marks beside path that nodeID has left for other data directories. Each would still prove
// its disk current after this run has made that disk outdated.
func removeOtherMarks(path, nodeID string) error {
	directory, ownName := filepath.Split(path)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return fmt.Errorf("list the marks: %w", err)
	}
	pattern := regexp.MustCompile("^" + regexp.QuoteMeta(nodeID) + `-[0-9a-f]{16}\.mark$`)
	for _, entry := range entries {
		if entry.Name() != ownName && pattern.MatchString(entry.Name()) {
			if err := storage.RemoveFileMark(filepath.Join(directory, entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepareMarkDirectory returns a directory whose files cannot be restored together with the data, or noMarkDirectory.
func prepareMarkDirectory(config *Config, logger *slog.Logger) (string, error) {
	switch config.MarkDirectory {
	case noMarkDirectory:
		return noMarkDirectory, nil
	case "":
		directory, err := PrepareDefaultMarkDirectory()
		if err != nil {
			logger.Warn("no high-water mark is kept, so this node recovers from its peers after every start; set --mark-dir", "error", err)
			return noMarkDirectory, nil
		}
		return directory, nil
	}
	if err := ValidateMarkDirectory(config); err != nil {
		return "", err
	}
	if err := os.MkdirAll(config.MarkDirectory, 0o700); err != nil {
		return "", err
	}
	return filepath.Abs(config.MarkDirectory)
}

// ValidateMarkDirectory fails if config.MarkDirectory cannot be a directory, or its files could be restored together with the data. It creates nothing.
func ValidateMarkDirectory(config *Config) error {
	if config.MarkDirectory == "" || config.MarkDirectory == noMarkDirectory {
		return nil
	}
	directory, err := filepath.Abs(config.MarkDirectory)
	if err != nil {
		return err
	}
	dataDirectory, err := filepath.Abs(config.DataDirectory)
	if err != nil {
		return err
	}
	if relativePath, err := filepath.Rel(dataDirectory, directory); err == nil && filepath.IsLocal(relativePath) {
		return fmt.Errorf("%s is inside the data directory, so a restored disk would bring its own mark", directory)
	}
	// An absent directory will be on the filesystem of its nearest existing ancestor.
	for _, err = os.Lstat(directory); errors.Is(err, fs.ErrNotExist); _, err = os.Lstat(directory) {
		directory = filepath.Dir(directory)
	}
	if info, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is a dangling symbolic link", directory)
	} else if err != nil {
		return err
	} else if !info.IsDir() {
		return fmt.Errorf("%s is not a directory", directory)
	}
	if err := checkVolatileFilesystem(directory); err != nil {
		return fmt.Errorf("%w, so a mark there could be restored together with an old disk: use a directory under "+
			"/run or /dev/shm, or %q", err, noMarkDirectory)
	}
	return nil
}
