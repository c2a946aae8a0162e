package raft

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/identity"
)

func TestComputeQuorumValue(t *testing.T) {
	// The voters are letters, and A has value 1, B has value 2, and so on.
	parseVoters := func(letters string) (voters []identity.Member) {
		for _, letter := range letters {
			voters = append(voters, identity.Member{ReplicaID: identity.ReplicaID(letter - 'A' + 1)})
		}
		return voters
	}
	for _, test := range []struct {
		voters, outgoing, recovering, shutDown string
		minRecoveringValue, expected           uint64
	}{
		{voters: "", expected: 0},
		{voters: "C", expected: 3},
		{voters: "C", recovering: "C", expected: 3},
		{voters: "BC", expected: 2},
		{voters: "ABCD", expected: 2},
		{voters: "EACBD", expected: 3},
		{voters: "ABCDE", recovering: "A", expected: 3},
		{voters: "ABCDE", recovering: "E", expected: 2},
		{voters: "ABCDE", recovering: "DE", expected: 1},
		{voters: "ABCDE", recovering: "ABC", expected: 1},
		{voters: "BCDEF", recovering: "BCD", minRecoveringValue: 2, expected: 2},
		{voters: "BCDEF", recovering: "BCD", minRecoveringValue: 3, expected: 0},
		{voters: "BCDEF", recovering: "EF", minRecoveringValue: 3, expected: 2},
		{voters: "ABC", shutDown: "ABC", expected: 1},
		{voters: "ABCD", shutDown: "BCD", expected: 2},
		{voters: "ABCD", shutDown: "ABC", recovering: "D", expected: 1},
		{voters: "ABCDE", shutDown: "ABCDE", expected: 2},
		{voters: "ABCDE", shutDown: "ABCDE", minRecoveringValue: 3, expected: 0},
		{voters: "ABCDE", shutDown: "AB", expected: 3},
		{voters: "ABCDE", shutDown: "DE", expected: 2},
		{voters: "ABCDE", shutDown: "BC", recovering: "AE", expected: 2},
		{voters: "ABCDE", shutDown: "ABC", recovering: "DE", expected: 1},
		{voters: "BCDEF", outgoing: "ABCDE", shutDown: "ABCDEF", expected: 2},
		{voters: "ABCDEFGHIJK", expected: 6},
		{voters: "BCD", outgoing: "ABC", expected: 2},
		{voters: "ABC", outgoing: "BCD", expected: 2},
		{voters: "BCD", outgoing: "ABC", recovering: "C", expected: 1},
	} {
		configuration := Configuration{Voters: parseVoters(test.voters), OutgoingVoters: parseVoters(test.outgoing), Learners: parseVoters("Z")}
		actual := computeQuorumValue(&configuration, test.minRecoveringValue, func(replicaID identity.ReplicaID) (uint64, diskProof) {
			switch nodeID := identity.NodeID(replicaID); {
			case isListed(test.recovering, nodeID):
				return uint64(replicaID), proofNone
			case isListed(test.shutDown, nodeID):
				return uint64(replicaID), proofShutdown
			default:
				return uint64(replicaID), proofComplete
			}
		})
		require.Equal(t, test.expected, actual, "%+v", test)
	}
}
