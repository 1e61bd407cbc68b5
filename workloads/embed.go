// Package workloads holds the workload files that ship with reelstore.
package workloads

import _ "embed" // For Demo.

// Demo is the workload of `reelstore demo`.
//
//go:embed demo.toml
var Demo []byte
