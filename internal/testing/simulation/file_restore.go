package simulation

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Create gives a new file a time, which a vfs.MemFS sets only at a write.
func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.Create(name, category)
	if err == nil {
		_, err = file.Write(nil)
	}
	return file, err
}

// restoreFiles is restoreDisk by a program that copies files, and skips those that are unchanged. A copy has a new birth time,
// which the store reads only of its stamp.
func (m *machine) restoreFiles(snapshot *vfs.MemFS) {
	m.crashProcess()
	current, restored := m.getFilesystem(), snapshot.CrashClone(vfs.CrashCloneCfg{})
	for _, name := range []string{"STAMP", "STAMP.alternate"} {
		path := restored.PathJoin(dataDirectory, name)
		backedUp, err := restored.Stat(path)
		if err != nil {
			continue
		}
		if existing, err := current.Stat(path); err == nil && existing.ModTime().Equal(backedUp.ModTime()) {
			continue
		}
		file, err := restored.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.Write(nil) // It sets the time.
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			panic(fmt.Sprintf("restore %s: %v", path, err))
		}
	}
	m.replaceDisk(restored, "the files of a snapshot")
}

// copyFiles stops the process, and copies its files to a new disk.
func (m *machine) copyFiles() {
	m.crashProcess()
	original := m.getFilesystem()
	m.wipeDisk()
	m.restoreFiles(original)
}
