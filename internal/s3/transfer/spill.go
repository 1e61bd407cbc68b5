package transfer

import (
	"os"

	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// createSpillFile returns an unlinked file, which the caller must pass to closeSpillFile.
func (m *Manager) createSpillFile() (*os.File, error) {
	if !m.canHoldSpillFiles(m.spillFileCount.Add(1)) {
		m.spillFileCount.Add(-1)
		return nil, s3error.New(s3error.SlowDown, "the node is receiving more uploads than its memory and its disk can buffer")
	}
	file, err := os.CreateTemp(m.spillDirectory, "reelstore-upload-")
	if err != nil {
		m.spillFileCount.Add(-1)
		return nil, createSpillError(err)
	}
	os.Remove(file.Name())
	return file, nil
}

// closeSpillFile does nothing for nil.
func (m *Manager) closeSpillFile(file *os.File) {
	if file != nil {
		file.Close()
		m.spillFileCount.Add(-1)
	}
}

// SpillDownload returns a Download that reads a copy of body from disk, and does not refer to body. The caller must close it.
func (m *Manager) SpillDownload(body []byte) (*Download, error) {
	file, err := m.createSpillFile()
	if err != nil {
		return nil, err
	}
	d := &Download{manager: m, spillFile: file, end: int64(len(body))}
	if _, err = file.Write(body); err == nil {
		err = d.readNextBuffer()
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}
