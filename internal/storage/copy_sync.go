package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// syncCopiedFiles makes a directory durable that another program has written, because cp and rsync leave their output in the
// page cache. It must precede the updates of the stamps, so that the start after a crash repeats it.
func (s *Store) syncCopiedFiles() error {
	if needsSync, err := s.mayHaveUnsyncedFiles(); err != nil || !needsSync {
		return err
	}
	s.reportProgress("syncing the copied data directory")
	filesystem := s.options.FS
	for _, directory := range []string{s.getPath(logDirectoryName), s.getPath(indexDirectoryName)} {
		names, err := filesystem.List(directory)
		if err != nil {
			return err
		}
		// Closing any descriptor of Pebble's lock file would release the lock.
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == "LOCK" }) {
			file, err := filesystem.Open(filesystem.PathJoin(directory, name))
			if err == nil {
				err = errors.Join(file.Sync(), file.Close())
			}
			if err != nil && !errors.Is(err, fs.ErrNotExist) { // Pebble deletes the inputs of a compaction.
				return fmt.Errorf("sync the copied file %s: %w", name, err)
			}
		}
		if err := seglog.SyncDirectory(filesystem, directory); err != nil {
			return err
		}
	}
	// The data directory itself was synced with the identity. The server's user need not be able to read its parent.
	if err := seglog.SyncDirectory(filesystem, filesystem.PathDir(s.getPath(""))); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// mayHaveUnsyncedFiles reports whether a stamp has changed, or the directory's format has none.
func (s *Store) mayHaveUnsyncedFiles() (bool, error) {
	if mayBeRewritten, err := s.mayBeRewritten(); err != nil || mayBeRewritten || s.identity.foundFormatVersion <= 2 {
		return true, err
	}
	for _, usage := range s.usage.listSegments(func(usage *segmentUsage) bool { return usage.stamp != 0 }) {
		if stamp, err := s.log.ReadStamp(usage.id); err != nil || stamp != usage.stamp {
			return true, err
		}
	}
	return false, nil
}
