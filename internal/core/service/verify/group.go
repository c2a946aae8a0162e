package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
)

// groupCheck is the coordinator's state for one group, over all attempts.
type groupCheck struct {
	run       *Run
	groupID   identity.GroupID
	topic     string
	partition int32
	// outcome concerns the whole group. It is zero while the leader answers.
	outcome  outcome
	replicas []*replicaCheck
}

// outcome is the kind and reason of a Finding, or zero if there is none.
type outcome struct {
	kind   Kind
	reason string
}

// replicaCheck is the outcome for one replica.
//
// Invariant: between attempts, the members with a zero outcome have completed the
// same pass over the files. Otherwise two subsets might agree only among themselves.
type replicaCheck struct {
	outcome
	member   identity.Member
	nodeName string
	isVoter  bool
}

// isFaulty reports an outcome that no later attempt changes.
func (r *replicaCheck) isFaulty() bool { return r.kind == KindDiverged || r.kind == KindDamaged }

func (r *replicaCheck) hasFinding() bool { return r.kind != "" }

func (r *replicaCheck) markUncompared(reason string) {
	if r.isVoter {
		r.outcome = outcome{KindUnverified, reason}
	} else {
		r.outcome = outcome{KindSkipped, "not yet a voter: " + reason}
	}
}

// needsAttempt reports whether another attempt could change the result.
func (g *groupCheck) needsAttempt() bool {
	return g.outcome.kind == KindUnverified ||
		slices.ContainsFunc(g.replicas, func(r *replicaCheck) bool { return r.kind == KindUnverified })
}

func (g *groupCheck) runAttempt(done func()) {
	config := g.run.service.config
	config.Agent.RefreshLeaders([]identity.GroupID{g.groupID}, func() {
		leaderID := config.Agent.GetLeader(g.groupID).NodeID
		_, exists := config.Agent.GetView().GetGroup(g.groupID)
		switch {
		case !exists:
			g.outcome = outcome{KindSkipped, "the group was deleted"}
			g.replicas = slices.DeleteFunc(g.replicas, func(r *replicaCheck) bool { return !r.isFaulty() })
			done()
		case leaderID == 0:
			g.outcome = outcome{KindUnverified, "the group has no leader"}
			done()
		default:
			g.compareWithLeader(leaderID, done)
		}
	})
}

func (g *groupCheck) compareWithLeader(leaderID identity.NodeID, done func()) {
	callNode(g.run.service, compareStatesMethod, leaderID, g.groupID, compareStatesTimeout, func(comparison stateComparison, err error) {
		if err != nil {
			g.outcome = outcome{KindUnverified, fmt.Sprintf("last known leader %s: %v", g.run.getNodeName(leaderID), err)}
			done()
			return
		}
		g.outcome = outcome{}
		g.skipDepartedReplicas(comparison.Replicas)
		equal, reasons := g.judgeStates(leaderID, comparison.Replicas)
		// While a node stays down, the other replicas are not read again.
		needsFilePass := slices.ContainsFunc(equal, (*replicaCheck).hasFinding)
		for r, reason := range reasons {
			if needsFilePass || r.hasFinding() {
				r.markUncompared(reason)
			}
		}
		if !needsFilePass {
			done()
			return
		}
		for _, r := range equal {
			r.outcome = outcome{}
		}
		g.compareFiles(equal, &fileCursor{files: comparison.Files}, done)
	})
}

func (g *groupCheck) skipDepartedReplicas(states []replicaState) {
	for _, r := range g.replicas {
		isMember := slices.ContainsFunc(states, func(state replicaState) bool { return state.Member == r.member })
		if !isMember && r.kind == KindUnverified {
			r.outcome = outcome{KindSkipped, "the replica left the group"}
		}
	}
}

func (g *groupCheck) findOrAddReplica(member identity.Member) *replicaCheck {
	index, exists := slices.BinarySearchFunc(g.replicas, member.ReplicaID, func(r *replicaCheck, id identity.ReplicaID) int {
		return cmp.Compare(r.member.ReplicaID, id)
	})
	if !exists {
		added := &replicaCheck{outcome: outcome{kind: KindUnverified}, member: member, nodeName: g.run.getNodeName(member.NodeID)}
		g.replicas = slices.Insert(g.replicas, index, added)
	}
	return g.replicas[index]
}

// judgeStates marks the replicas whose state has diverged. Of the others, it returns
// those that equal the leader, and why each remaining one was not compared.
func (g *groupCheck) judgeStates(leaderID identity.NodeID, states []replicaState) (equal []*replicaCheck, reasons map[*replicaCheck]string) {
	equalCount, differentCount := 0, 0
	for _, state := range states {
		if state.Err == nil && state.EqualsLeader {
			equalCount++
		} else if state.Err == nil {
			differentCount++
		}
	}
	isLeaderDiverged := equalCount == 1 && differentCount > 1
	leaderName := g.run.getNodeName(leaderID)
	reasons = map[*replicaCheck]string{}
	for _, state := range states {
		r := g.findOrAddReplica(state.Member)
		r.isVoter = state.IsVoter
		switch {
		case r.isFaulty():
		case state.Err != nil:
			reasons[r] = state.Err.Message
		case isLeaderDiverged && state.EqualsLeader:
			r.outcome = outcome{KindDiverged, fmt.Sprintf("the leader's state differs from that of all %d replicas compared with it", differentCount)}
		case isLeaderDiverged:
			reasons[r] = fmt.Sprintf("the leader, %s, has diverged", leaderName)
		case state.EqualsLeader:
			equal = append(equal, r)
		default:
			r.outcome = outcome{KindDiverged, fmt.Sprintf("the state at index %d differs from that of the leader, %s", state.Index, leaderName)}
		}
	}
	return equal, reasons
}

// compareFiles reads the rest of cursor on replicas, which drop out at their first finding.
func (g *groupCheck) compareFiles(replicas []*replicaCheck, cursor *fileCursor, done func()) {
	replicas = slices.DeleteFunc(replicas, (*replicaCheck).hasFinding)
	ranges := cursor.takeRanges()
	if len(ranges) == 0 || len(replicas) == 0 || g.run.isAborted() {
		done()
		return
	}
	digests := make([][]rangeDigest, len(replicas))
	sched.RunForEach(replicas, func(index int, r *replicaCheck, finish func()) {
		g.requestDigests(r, ranges, func(response []rangeDigest) {
			digests[index] = response
			finish()
		})
	}, func() {
		for rangeIndex, compared := range ranges {
			byDigest := map[uint64][]*replicaCheck{}
			for index, r := range replicas {
				if !r.hasFinding() && !digests[index][rangeIndex].IsObsolete {
					digest := digests[index][rangeIndex].Digest
					byDigest[digest] = append(byDigest[digest], r)
					g.run.progress.ReadBytes += compared.End - compared.Start
				}
			}
			judgeRange(compared, byDigest)
		}
		g.compareFiles(replicas, cursor, done)
	})
}

// requestDigests yields one digest per range, or else gives r a finding.
func (g *groupCheck) requestDigests(r *replicaCheck, ranges []fileRange, done func([]rangeDigest)) {
	request := filesRequest{GroupID: g.groupID, ReplicaID: r.member.ReplicaID, Ranges: ranges}
	callNode(g.run.service, digestFilesMethod, r.member.NodeID, request, digestTimeout, func(digests []rangeDigest, err error) {
		switch {
		case errors.Is(err, errDamaged):
			r.outcome = outcome{KindDamaged, err.Error()}
		case err != nil:
			r.markUncompared(err.Error())
		case len(digests) != len(ranges):
			r.markUncompared(fmt.Sprintf("expected %d digests, actual %d", len(ranges), len(digests)))
		}
		done(digests)
	})
}

// judgeRange marks every replica whose digest is not that of a majority.
func judgeRange(compared fileRange, byDigest map[uint64][]*replicaCheck) {
	totalCount := 0
	for _, replicas := range byDigest {
		totalCount += len(replicas)
	}
	for _, replicas := range byDigest {
		if 2*len(replicas) > totalCount {
			continue
		}
		for _, r := range replicas {
			r.outcome = outcome{KindDiverged, fmt.Sprintf("bytes %d to %d of %s differ from those of %d of the %d other replicas",
				compared.Start, compared.End, compared.Name, totalCount-len(replicas), totalCount-1)}
		}
	}
}

func (g *groupCheck) fillReport(report *Report) {
	addFinding := func(r replicaCheck) {
		report.HasPassed = report.HasPassed && r.kind == KindSkipped
		report.Findings = append(report.Findings, Finding{
			Kind: r.kind, Reason: r.reason, Topic: g.topic, Partition: g.partition,
			ReplicaID: r.member.ReplicaID, NodeID: r.member.NodeID, NodeName: r.nodeName,
		})
	}
	if g.outcome.kind != "" {
		addFinding(replicaCheck{outcome: g.outcome})
	}
	for _, r := range g.replicas {
		if r.hasFinding() {
			addFinding(*r)
		} else {
			report.VerifiedReplicaCount++
		}
	}
}
