//go:build !race

package simulation

const fixedSeedCount = 80
