//go:build race

package storage

// A crash test runs on one goroutine, so the race detector only makes it slower.
const crashSeedCount = 1
