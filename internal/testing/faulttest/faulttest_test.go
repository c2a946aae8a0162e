package faulttest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/testing/faulttest/history"
)

func TestRoundsOfferEveryFaultWithinTheFaultModel(t *testing.T) {
	r := &run{config: DefaultConfig()}
	isOffered := map[string]bool{}
	for roundIndex := range faults {
		choices := r.chooseFaults(roundIndex)
		require.LessOrEqual(t, len(choices[classDisk]), 1)
		losesVoter, needsAllVoters := false, false
		for _, fault := range slices.Concat(choices[:]...) {
			isOffered[fault.name] = true
			losesVoter, needsAllVoters = losesVoter || fault.losesVoter, needsAllVoters || fault.needsAllVoters
		}
		require.False(t, losesVoter && needsAllVoters, "round %d", roundIndex)
	}
	require.Len(t, isOffered, len(faults))
}

func TestValidateNamesTheInvalidValue(t *testing.T) {
	require.NoError(t, DefaultConfig().Validate())
	for expected, modify := range map[string]func(*Config){
		"duration is 0s":         func(c *Config) { c.Duration = 0 },
		"partition count is 0":   func(c *Config) { c.PartitionCount = 0 },
		"replica count is 2":     func(c *Config) { c.ReplicaCount = 2 },
		"node count is 6":        func(c *Config) { c.NodeCount = 6 },
		`unknown fault "absent"`: func(c *Config) { c.FaultNames = []string{"kill", "absent"} },
	} {
		config := DefaultConfig()
		modify(&config)
		require.ErrorContains(t, config.Validate(), expected)
	}
}

func TestDecodeValueDetectsEveryChangedOrMissingByte(t *testing.T) {
	const value = history.Value(7)
	encoded := encodeValue(value)
	require.Equal(t, value, decodeValue(encoded))
	for index := range encoded {
		changed := slices.Clone(encoded)
		changed[index] ^= 1
		require.Zero(t, decodeValue(changed), "changed byte %d", index)
		require.Zero(t, decodeValue(encoded[:index]), "first %d bytes", index)
	}
}

func TestHistoryWithoutSuccessesDoesNotPass(t *testing.T) {
	summary := newSummary(DefaultConfig(), "")
	summary.checkHistory([]*history.Operation{{Kind: history.KindProduce, Value: 1, Outcome: history.OutcomeRefused}})
	require.False(t, summary.HasPassed)
	require.Contains(t, summary.Failures, "no operation of kind produce succeeded")
}
