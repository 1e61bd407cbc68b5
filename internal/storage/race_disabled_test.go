//go:build !race

package storage

const defaultSeedCount = 24
