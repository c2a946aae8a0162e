package faulttest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/identity"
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

func TestCopyCounterCountsFullCopiesAndVotersOfFailedNodes(t *testing.T) {
	const failedNodeID = identity.NodeID(9)
	newReplica := func(id identity.ReplicaID, highWatermark int64, members ...admin.Member) admin.Replica {
		return admin.Replica{ReplicaID: id, HighWatermark: highWatermark, Members: members}
	}
	var counter copyCounter
	counter.setExpectation([]admin.Replica{newReplica(1, 12), newReplica(2, 10)})
	counter.failedNodeIDs.Store(failedNodeID, true)
	for name, test := range map[string]struct {
		other       admin.Replica
		isViolation bool
	}{
		"a complete copy":            {newReplica(3, 10), false},
		"an incomplete copy":         {newReplica(3, 9), true},
		"a voter on a failed node":   {newReplica(1, 20, admin.Member{ReplicaID: 3, NodeID: failedNodeID, IsVoter: true}), false},
		"a learner on a failed node": {newReplica(1, 20, admin.Member{ReplicaID: 3, NodeID: failedNodeID}), true},
		"a voter that no node has":   {newReplica(1, 20, admin.Member{ReplicaID: 3, NodeID: 1, IsVoter: true}), true},
	} {
		err := counter.checkReplicas([]admin.Replica{newReplica(1, 20), test.other})
		require.Equal(t, test.isViolation, err != nil, "%s: %v", name, err)
	}
}
