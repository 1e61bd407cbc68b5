package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// No program can set a file's ctime, so that of an empty file tells a directory from a copy of its files.
const (
	stampFileName = "STAMP"
	stampKey      = "directory-stamp" // The record of that ctime.
)

// RenewStamp records that the directory is the original. It replaces the file, so that a restore which skips unchanged
// files is detected too if its backup precedes this call. After a failure, IsCopy may report true.
func (s *Store) RenewStamp() error {
	s.stampLock <- struct{}{}
	defer func() { <-s.stampLock }()
	file, err := s.options.FS.Create(s.getPath(stampFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close(), seglog.SyncDirectory(s.options.FS, s.options.Directory)); err != nil {
		return err
	}
	stamp, err := s.readDirectoryStamp()
	if err != nil {
		return err
	}
	return s.Update(func(transaction *Transaction) error {
		transaction.PutRecord(stampKey, stamp)
		return nil
	})
}

// IsCopy reports whether the directory's files have been copied or restored since the last RenewStamp. A change of their
// owner or mode counts as a copy, and the restore of a disk image does not.
func (s *Store) IsCopy() (isCopy bool, err error) {
	stamp, err := s.readDirectoryStamp()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("read the stamp of the data directory: %w", err)
	}
	err = s.ScanRecords(stampKey, func(_ string, recorded []byte) error {
		isCopy = !bytes.Equal(stamp, recorded)
		return nil
	})
	return isCopy, err
}

func (s *Store) readDirectoryStamp() ([]byte, error) {
	info, err := s.options.FS.Stat(s.getPath(stampFileName))
	if err != nil {
		return nil, err
	}
	return encodeWords(uint64(getChangeTime(info))), nil
}
