package server

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/base/audit"
)

// auditReopenInterval is how long lines may still go to a file that has been renamed for rotation.
const auditReopenInterval = time.Second

// auditFile appends to the file at path. The nodes of several disks may share it.
type auditFile struct {
	path     string
	logger   *slog.Logger
	warnings rate.Sometimes

	mutex    sync.Mutex
	file     *os.File // Nil after a failure to open it.
	openedAt time.Time
}

// openAuditLog fails if --audit-file cannot be opened.
func (s *server) openAuditLog() error {
	s.auditLog = &audit.Log{Output: os.Stderr, NodeID: s.config.NodeID, IncludesData: s.config.IsDataAudited}
	if s.config.AuditFile == "" {
		return nil
	}
	file := &auditFile{path: s.config.AuditFile, logger: s.logger, warnings: rate.Sometimes{Interval: time.Minute}}
	if err := file.reopen(); err != nil {
		return fmt.Errorf("--audit-file: %w", err)
	}
	s.auditLog.Output = file // It stays open for requests that outlast the shutdown, until it is collected.
	return nil
}

func (f *auditFile) reopen() (err error) {
	_ = f.file.Close() // Nothing is buffered. A nil file returns an error.
	f.file, err = os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	f.openedAt = time.Now()
	return err
}

// Write sends line to standard error if the file does not take it.
func (f *auditFile) Write(line []byte) (count int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file == nil || time.Since(f.openedAt) > auditReopenInterval {
		err = f.reopen()
	}
	if err == nil {
		if count, err = f.file.Write(line); err != nil && count > 0 {
			err = errors.Join(err, removeLastWrite(f.file, count))
		}
	}
	if err != nil {
		f.warnings.Do(func() { f.logger.Error("audit records go to standard error, because --audit-file fails", "error", err) })
		return os.Stderr.Write(line)
	}
	return count, nil
}

// removeLastWrite truncates file by the byteCount bytes of a partial line. The next record, which another node may append,
// would otherwise continue that line.
func removeLastWrite(file *os.File, byteCount int) error {
	end, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return file.Truncate(end - int64(byteCount))
}
