package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

const gzipMagic = "\x1f\x8b"

// IsSummaryFile reports whether the file at path starts like a summary.
func IsSummaryFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var prefix [len(gzipMagic)]byte
	_, _ = io.ReadFull(file, prefix[:]) // Missing bytes stay zero.
	return prefix[0] == '{' || string(prefix[:]) == gzipMagic
}

// ReadFile reads a summary in JSON, which may be compressed with gzip.
func ReadFile(path string) (*Summary, error) {
	document, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read summary: %w", err)
	}
	if bytes.HasPrefix(document, []byte(gzipMagic)) {
		var reader io.Reader
		if reader, err = gzip.NewReader(bytes.NewReader(document)); err == nil {
			document, err = io.ReadAll(reader)
		}
	}
	summary := new(Summary)
	if err == nil {
		err = json.Unmarshal(document, summary)
	}
	if err != nil {
		return nil, fmt.Errorf("read summary %s: %w", path, err)
	}
	if summary.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("summary %s has format version %d; this program reads version %d", path, summary.FormatVersion, FormatVersion)
	}
	return summary, nil
}

// WriteFile writes the summary as JSON, compressed if path ends in ".gz".
func (s *Summary) WriteFile(path string) error {
	document, err := json.Marshal(s)
	if err == nil && strings.HasSuffix(path, ".gz") {
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, err = writer.Write(document)
		err = errors.Join(err, writer.Close())
		document = compressed.Bytes()
	}
	if err == nil {
		err = os.WriteFile(path, document, 0o666)
	}
	if err != nil {
		return fmt.Errorf("write summary: %w", err)
	}
	return nil
}
