package storage

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble expects the process to exit at a failed write of its MANIFEST, and can panic if it goes on. So an open index never
// sees such an error. The store fails instead, and Pebble's later edits and deletions do not reach the disk.

// isManifestName reports whether baseName is that of a MANIFEST, or of the marker that selects one.
func isManifestName(baseName string) bool {
	return strings.HasPrefix(baseName, "MANIFEST-") || strings.HasPrefix(baseName, "marker.manifest.")
}

// isIndexAbandoned reports whether the files of the index must stay as they are until the next Open.
func (s *Store) isIndexAbandoned() bool {
	return s.counters.isIndexOpen.Load() && s.counters.isIndexCorrupt.Load() && s.getFailure() != nil
}

// handleManifestError returns err while Pebble opens, which it can fail. Afterwards it fails the store and returns nil.
func (s *Store) handleManifestError(err error) error {
	if err == nil || !s.counters.isIndexOpen.Load() {
		return err
	}
	s.handleIndexCorruption(fmt.Errorf("write the MANIFEST: %w", err))
	return nil
}

// wrapManifest receives the result of creating a MANIFEST or its marker.
func (s *Store) wrapManifest(file vfs.File, createErr error) (vfs.File, error) {
	if createErr == nil {
		return manifestFile{file, s}, nil
	}
	if err := s.handleManifestError(createErr); err != nil {
		return nil, err
	}
	return vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified)
}

type manifestFile struct {
	vfs.File
	store *Store
}

func (f manifestFile) Write(data []byte) (int, error) {
	if f.store.isIndexAbandoned() {
		return len(data), nil
	}
	byteCount, err := f.File.Write(data)
	if f.store.handleManifestError(err) != nil {
		return byteCount, err
	}
	return len(data), nil
}

func (f manifestFile) Sync() error { return f.store.handleManifestError(f.File.Sync()) }

func (f manifestFile) Close() error { return f.store.handleManifestError(f.File.Close()) }
