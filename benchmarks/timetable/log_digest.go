package main

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"strings"
	"time"
)

const (
	maxLogEntryCount = 40
	maxExampleLength = 400
	// unstructuredKey counts the lines that are not JSON, such as those of a panic.
	unstructuredKey       = "ERROR unstructured output"
	maxUnstructuredLength = 3000
	overflowKey           = "WARN further messages"
	readyKey              = "INFO ready"
)

// logDigest reduces a server's log to one entry for each level and message.
type logDigest map[string]*logEntry

type logEntry struct {
	Count   int       `json:"count"`
	FirstAt time.Time `json:"first_at"`
	Example string    `json:"example"` // The first line.
}

func (d logDigest) addLine(line string) {
	var record struct {
		Time       time.Time
		Level, Msg string
	}
	key := unstructuredKey
	if json.Unmarshal([]byte(line), &record) == nil {
		key = truncateText(record.Level+" "+record.Msg, maxExampleLength/4)
	}
	if d[key] == nil && len(d) >= maxLogEntryCount && key != unstructuredKey {
		key = overflowKey
	}
	if d[key] == nil {
		d[key] = &logEntry{FirstAt: record.Time, Example: truncateText(line, maxExampleLength)}
	} else if key == unstructuredKey {
		d[key].Example = truncateText(d[key].Example+line, maxUnstructuredLength)
	}
	d[key].Count++
}

// addFile adds the complete lines from offset on, and returns the offset after them. A missing file has none.
func (d logDigest) addFile(path string, offset int64) int64 {
	file, err := os.Open(path)
	if err != nil {
		return offset
	}
	defer file.Close()
	for reader := bufio.NewReader(io.NewSectionReader(file, offset, 1<<62)); ; {
		line, err := reader.ReadString('\n')
		if err != nil {
			return offset
		}
		d.addLine(line)
		offset += int64(len(line))
	}
}

func truncateText(text string, length int) string {
	return strings.ToValidUTF8(text[:min(len(text), length)], "")
}
