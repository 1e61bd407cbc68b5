package seglog

import (
	"encoding/binary"
	"syscall"

	"github.com/zeebo/xxh3"
)

// ReadStamp returns a nonzero hash of the inode number and the modification time of a segment's file. It changes when the
// file is written or replaced by a copy, but not with its owner or mode.
func (l *Log) ReadStamp(segment SegmentID) (uint64, error) {
	info, err := l.fs.Stat(l.GetPath(segment))
	if err != nil {
		return 0, err
	}
	var inode uint64
	if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus {
		inode = status.Ino
	}
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, inode), uint64(info.ModTime().UnixNano())) | 1, nil
}
