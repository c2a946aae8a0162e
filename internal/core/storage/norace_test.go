//go:build !race

package storage

const crashSeedCount = 6
