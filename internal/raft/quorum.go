package raft

import (
	"slices"

	"github.com/churnlog/churnlog/internal/identity"
)

// stackVoterCount is the number of voters up to which computeQuorumValue does not allocate.
const stackVoterCount = 9

// computeQuorumValue returns the highest value that a quorum of configuration has
// reached. It decides commits, read rounds, elections and check-quorum.
//
// In each half of the configuration, a quorum is a majority that consists of voters
// that are not recovering, or else all voters. A recovering voter may have forgotten
// its part in an earlier quorum, so it must never be the only voter that two quorums
// share. All voters include one that remembers if the processes that answer ran at the
// same time, because only a minority has lost state at any time. The caller ensures
// that for minUnanimousValue and above. Lower values need the majority.
func computeQuorumValue[Value ~uint64](
	configuration *Configuration, minUnanimousValue Value, getValue func(identity.ReplicaID) (value Value, isRecovering bool),
) Value {
	computeHalf := func(voters []identity.Member) Value {
		trustedValues := make([]Value, 0, stackVoterCount)
		unanimousValue := ^Value(0)
		for _, voter := range voters {
			value, isRecovering := getValue(voter.ReplicaID)
			unanimousValue = min(unanimousValue, value)
			if !isRecovering {
				trustedValues = append(trustedValues, value)
			}
		}
		switch majorityCount := len(voters)/2 + 1; {
		case len(trustedValues) >= majorityCount:
			slices.Sort(trustedValues)
			return trustedValues[len(trustedValues)-majorityCount]
		case unanimousValue >= minUnanimousValue:
			return unanimousValue
		default:
			return 0
		}
	}
	switch {
	case len(configuration.Voters) == 0:
		return 0
	case configuration.IsJoint():
		return min(computeHalf(configuration.Voters), computeHalf(configuration.OutgoingVoters))
	default:
		return computeHalf(configuration.Voters)
	}
}

// hasQuorum reports whether the voters that getAnswer counts are a quorum of configuration.
func hasQuorum(configuration *Configuration, getAnswer func(identity.ReplicaID) (isCounted, isRecovering bool)) bool {
	return computeQuorumValue(configuration, 0, func(replicaID identity.ReplicaID) (uint64, bool) {
		isCounted, isRecovering := getAnswer(replicaID)
		if isCounted {
			return 1, isRecovering
		}
		return 0, isRecovering
	}) == 1
}
