package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// No program can set a file's birth time, and chown does not change it. So that of an empty file tells a directory from a copy of its files.
const (
	stampFileName          = "STAMP"
	alternateStampFileName = "STAMP.alternate"
	stampKey               = "directory-birth" // The record of that time.
	// stampChangeKey is the record of the file's ctime, which a restore in place changes too. Format 3 has only this record.
	stampChangeKey = "directory-stamp"
)

// RenewStamp records that the directory is the original. It replaces the file, so that a restore which skips unchanged
// files or overwrites them in place is detected too if its backup precedes this call. The two file names alternate, so that a crash leaves the recorded one.
func (s *Store) RenewStamp() error {
	s.stampLock <- struct{}{}
	defer func() { <-s.stampLock }()
	previousName, nextName := stampFileName, alternateStampFileName
	if recordedName, _, err := s.findRecordedStamp(stampKey, s.readDirectoryStamp); err != nil {
		return err
	} else if recordedName == nextName {
		previousName, nextName = nextName, previousName
	}
	file, err := s.options.FS.Create(s.getPath(nextName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close(), seglog.SyncDirectory(s.options.FS, s.options.Directory)); err != nil {
		return err
	}
	stamp, err := s.readDirectoryStamp(nextName)
	changeTime, changeErr := s.readStampChangeTime(nextName)
	if err = errors.Join(err, changeErr); err != nil {
		return err
	}
	err = s.Update(func(transaction *Transaction) error {
		transaction.PutRecord(stampKey, stamp)
		transaction.PutRecord(stampChangeKey, changeTime)
		return nil
	})
	if err != nil {
		return err
	}
	// If a power cut brought the previous file back, it would match the record in a backup.
	return errors.Join(s.options.FS.RemoveAll(s.getPath(previousName)), seglog.SyncDirectory(s.options.FS, s.options.Directory))
}

// IsCopy reports whether the directory's files have been copied or restored since the last RenewStamp. Neither a change of
// their owner or mode nor the restore of a disk image counts.
func (s *Store) IsCopy() (bool, error) {
	name, hasRecord, err := s.findRecordedStamp(stampKey, s.readDirectoryStamp)
	return hasRecord && name == "", err
}

// mayBeRewritten is IsCopy, but also holds after a restore that has kept the inodes, and after a change of the files' owner or mode.
func (s *Store) mayBeRewritten() (bool, error) {
	name, hasRecord, err := s.findRecordedStamp(stampChangeKey, s.readStampChangeTime)
	return hasRecord && name == "", err
}

// findRecordedStamp returns the name of the file for which readTime returns the record of key, or "".
func (s *Store) findRecordedStamp(key string, readTime func(name string) ([]byte, error)) (recordedName string, hasRecord bool, err error) {
	err = s.ScanRecords(key, func(_ string, recorded []byte) error {
		hasRecord = true
		for _, name := range []string{stampFileName, alternateStampFileName} {
			if stamp, err := readTime(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("read the stamp of the data directory: %w", err)
			} else if bytes.Equal(stamp, recorded) {
				recordedName = name
			}
		}
		return nil
	})
	return recordedName, hasRecord, err
}

func (s *Store) readDirectoryStamp(name string) ([]byte, error) {
	info, err := s.options.FS.Stat(s.getPath(name))
	if err != nil {
		return nil, err
	}
	return encodeWords(uint64(getBirthTime(s.getPath(name), info))), nil
}

func (s *Store) readStampChangeTime(name string) ([]byte, error) {
	info, err := s.options.FS.Stat(s.getPath(name))
	if err != nil {
		return nil, err
	}
	return encodeWords(uint64(getChangeTime(info))), nil
}
