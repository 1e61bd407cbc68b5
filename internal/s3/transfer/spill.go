package transfer

import (
	"os"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// maxSpilledBodyAge is below the shortest erase_deadline, so that a slow client cannot keep a deleted body on the disk beyond it.
const maxSpilledBodyAge = 30 * time.Minute

// countSpillFiles returns the number of files as which one of byteCount counts, since canHoldSpillFiles assumes a chunk for each.
func countSpillFiles(byteCount int64) int64 { return 1 + max(byteCount-1, 0)/object.ChunkSize }

// createSpillFile returns an unlinked file for up to byteCount bytes. The caller must pass both to closeSpillFile.
func (m *Manager) createSpillFile(byteCount int64) (*os.File, error) {
	fileCount := countSpillFiles(byteCount)
	if !m.canHoldSpillFiles(m.spillFileCount.Add(fileCount)) {
		m.spillFileCount.Add(-fileCount)
		return nil, s3error.New(s3error.SlowDown, "the node is receiving more uploads than its memory and its disk can buffer")
	}
	file, err := os.CreateTemp(m.spillDirectory, "reelstore-upload-")
	if err != nil {
		m.spillFileCount.Add(-fileCount)
		return nil, createSpillError(err)
	}
	os.Remove(file.Name())
	return file, nil
}

// closeSpillFile does nothing for nil.
func (m *Manager) closeSpillFile(file *os.File, byteCount int64) {
	if file != nil {
		file.Close()
		m.spillFileCount.Add(-countSpillFiles(byteCount))
	}
}

// SpillDownload returns a Download that reads a copy of body from disk, and does not refer to body. Its reads of the disk fail
// after maxSpilledBodyAge. The caller must close it.
func (m *Manager) SpillDownload(body []byte) (*Download, error) {
	file, err := m.createSpillFile(int64(len(body)))
	if err != nil {
		return nil, err
	}
	d := &Download{manager: m, spillFile: file, end: int64(len(body))}
	d.spillTimer = time.AfterFunc(maxSpilledBodyAge, func() { file.Close() })
	if _, err = file.Write(body); err == nil {
		err = d.readNextBuffer()
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}
