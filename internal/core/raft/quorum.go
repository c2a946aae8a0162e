package raft

import (
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
)

const (
	// stackVoterCount is the number of voters up to which computeQuorumValue does not allocate.
	stackVoterCount = 9
	// minAllButOneVoterCount is the smallest half in which two sets of all voters but one
	// share more than a minority.
	minAllButOneVoterCount = 4
)

// diskProof is the evidence that a voter has forgotten nothing. A lower value is stronger.
type diskProof uint8

const (
	// proofComplete means that the voter is not recovering, or has not answered yet.
	proofComplete diskProof = iota
	// proofShutdown means that it is recovering and has a valid shutdown record, so it
	// remembers everything that it did while it was not recovering.
	proofShutdown
	proofNone
	// proofSuperseded means that it is not flagged yet, although another lineage has replaced it.
	proofSuperseded
)

func (p diskProof) isFlagged() bool { return p == proofShutdown || p == proofNone }

// computeQuorumValue returns the highest value that a quorum of configuration has
// reached. It decides commits, read rounds, elections and check-quorum.
//
// In each half of the configuration, a quorum is one of these:
//
//  1. A majority that has proofComplete.
//  2. All voters.
//  3. All voters but one, if they include a majority that has any proof.
//
// A recovering voter may have forgotten its part in an earlier quorum, so it must never
// be the only voter that two quorums share. Two quorums of forms 2 or 3 share more than a
// minority. That includes a voter that remembers if the processes that answer ran at the
// same time, because only a minority has lost state at any time. The caller ensures
// that for minRecoveringValue and above. Lower values need form 1.
func computeQuorumValue[Value ~uint64](
	configuration *Configuration, minRecoveringValue Value, getValue func(identity.ReplicaID) (Value, diskProof),
) Value {
	if len(configuration.Voters) == 0 {
		return 0
	}
	value := computeHalfValue(configuration.Voters, minRecoveringValue, getValue)
	if configuration.IsJoint() {
		value = min(value, computeHalfValue(configuration.OutgoingVoters, minRecoveringValue, getValue))
	}
	return value
}

func computeHalfValue[Value ~uint64](
	voters []identity.Member, minRecoveringValue Value, getValue func(identity.ReplicaID) (Value, diskProof),
) Value {
	hasRecoveringVoter := false
	// computeReached returns the highest value of voterCount voters with weakestProof or a stronger one.
	computeReached := func(voterCount int, weakestProof diskProof) Value {
		values := make([]Value, 0, stackVoterCount)
		for _, voter := range voters {
			if value, proof := getValue(voter.ReplicaID); proof <= weakestProof {
				values = append(values, value)
			} else {
				hasRecoveringVoter = true
			}
		}
		if len(values) < voterCount {
			return 0
		}
		slices.Sort(values)
		return values[len(values)-voterCount]
	}
	majorityCount := len(voters)/2 + 1
	majorityValue := computeReached(majorityCount, proofComplete)
	if !hasRecoveringVoter {
		return majorityValue
	}
	recoveringValue := computeReached(len(voters), proofSuperseded)
	if len(voters) >= minAllButOneVoterCount {
		recoveringValue = max(recoveringValue, min(computeReached(len(voters)-1, proofSuperseded), computeReached(majorityCount, proofShutdown)))
	}
	if recoveringValue < minRecoveringValue {
		return majorityValue
	}
	return max(majorityValue, recoveringValue)
}

// hasQuorum reports whether the voters that getAnswer counts are a quorum of configuration.
func hasQuorum(configuration *Configuration, getAnswer func(identity.ReplicaID) (isCounted bool, proof diskProof)) bool {
	return computeQuorumValue(configuration, 0, func(replicaID identity.ReplicaID) (uint64, diskProof) {
		isCounted, proof := getAnswer(replicaID)
		if isCounted {
			return 1, proof
		}
		return 0, proof
	}) == 1
}
