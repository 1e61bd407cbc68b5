//go:build race

package storage

// Under the race detector Pebble records a stack trace for every table iterator, which makes a seed 30 times slower.
const defaultSeedCount = 1
