//go:build race

package simulation

// A run has one goroutine, so the race detector can only show that concurrent runs share nothing.
const fixedSeedCount = 4
