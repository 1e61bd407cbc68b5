// Package audit records who has changed or deleted what, as JSON lines.
package audit

import (
	"encoding/json"
	"io"
	"time"
)

// OutcomeOK is the Outcome of a request that has succeeded.
const OutcomeOK = "ok"

// Record describes one request. docs/guide/security.md lists the fields.
type Record struct {
	Protocol      string         `json:"protocol"`
	Operation     string         `json:"operation"`
	AccessKey     string         `json:"access_key"`           // "" for a holder of the cluster secret.
	ParentKey     string         `json:"parent_key,omitempty"` // Set if AccessKey is temporary.
	RemoteAddress string         `json:"remote_address,omitempty"`
	RequestID     string         `json:"request_id,omitempty"`
	Bucket        string         `json:"bucket,omitempty"`
	Key           string         `json:"key,omitempty"`
	Arguments     map[string]any `json:"arguments,omitempty"`
	Outcome       string         `json:"outcome"` // OutcomeOK or the protocol's error code.
}

// Log writes the records of one node. A nil Log discards them.
type Log struct {
	Output       io.Writer // Receives each line in one call, also concurrently.
	NodeID       string
	IncludesData bool
}

// IsDataEnabled reports whether writes and deletes of objects are to be recorded.
func (l *Log) IsDataEnabled() bool { return l != nil && l.IncludesData }

// WriteRecord appends record.
func (l *Log) WriteRecord(record Record) {
	if l == nil {
		return
	}
	encoder := json.NewEncoder(l.Output)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(struct { // The request has had its effect, and Output reports its own failures.
		Time    time.Time `json:"time"`
		Message string    `json:"msg"`
		NodeID  string    `json:"node"`
		Record
	}{time.Now().UTC(), "audit", l.NodeID, record})
}
