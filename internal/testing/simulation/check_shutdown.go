package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// checkShutdown is the promise that after an orderly reboot of all machines, a group of at
// least minAllButOneVoterCount voters recovers without any one of them.
const checkShutdown = "shutdown"

const (
	minAllButOneVoterCount = 4
	// oldRecordTime covers the first elections after a start.
	oldRecordTime = 3 * time.Second
)

var (
	countClusterShutdown   = newCounter("fault.shutdown_of_all_nodes")
	countOldDiskAtReboot   = newCounter("fault.old_disk_at_reboot_of_all_nodes")
	countAllButOneElection = newCounter("path.election_by_shutdown_records")
)

// voteProof is what a voter really remembered when it voted. A higher value is stronger.
type voteProof int

const (
	voteNotSent voteProof = iota
	voteWithoutProof
	voteWithShutdownRecord
	voteNotRecovering
)

// getVoteProof judges a shutdown record by what r has reported, not by the leader's recovery table.
func (r *replicaRecord) getVoteProof(isRecovering bool, shutdownPosition raft.Position) voteProof {
	switch {
	case !isRecovering:
		return voteNotRecovering
	case shutdownPosition.Index >= max(r.commitments.provenIndex, 1):
		return voteWithShutdownRecord
	default:
		return voteWithoutProof
	}
}

// checkShutdown reboots a converged cluster twice under load, while one machine stays down.
// The second time, up to two others return with old disks.
func (s *simulation) checkShutdown() {
	if len(s.machines) < minAllButOneVoterCount || drawBool(s.random, 0.5) {
		return
	}
	s.isConverging = false
	if drawBool(s.random, 0.5) {
		s.operator.drainNode() // so that moves are open
	}
	s.runFor(drawDuration(s.random, 8*time.Second))
	s.shutDownCluster()
	absent := chooseOne(s.random, s.machines...)
	s.startMachinesExcept(absent)
	s.waitUntil(checkShutdown, s.findWaitingGroup)
	for _, p := range s.listProcesses() {
		p.machine.backup = p.machine.newBackup()
	}
	s.runFor(time.Second)

	s.shutDownCluster()
	for range 2 {
		if m := chooseOne(s.random, s.machines...); m != absent {
			m.restoreBackup(chooseOne(s.random, m.shutdownBackup, m.backup), func() { s.addCount(countOldDiskAtReboot) })
		}
	}
	s.startMachinesExcept(absent)
	s.runFor(oldRecordTime)
	s.stopFaults()
	s.checkConvergence()
}

func (s *simulation) shutDownCluster() {
	s.logger.Info(counterNames[countClusterShutdown])
	s.addCount(countClusterShutdown)
	s.clusterShutdownCount++
	s.waitUntil(checkShutdown, func() error {
		processes := s.listProcesses()
		for _, p := range processes {
			if !p.machine.isUnproven {
				p.machine.shutDown(func() {})
			}
		}
		if len(processes) > 0 {
			return errors.New("a process has not exited")
		}
		return nil
	})
}

func (s *simulation) startMachinesExcept(absent *machine) {
	for _, m := range s.machines {
		if m != absent {
			m.scheduleStart(drawDuration(s.random, time.Second))
		}
	}
}

// findWaitingGroup returns an error while a group that has enough voters has no recovered leader.
func (s *simulation) findWaitingGroup() error {
	isServing := func(member identity.Member) bool {
		r := s.replicas[member.ReplicaID]
		return r != nil && r.process.isAlive() && r.group.IsServing() && !r.group.IsRecovering()
	}
	for group := range s.view.Groups() {
		voterCount := min(len(group.Voters), len(listTargetVoters(group)))
		if voterCount >= minAllButOneVoterCount && !group.IsCreating && !slices.ContainsFunc(slices.Collect(group.Members()), isServing) {
			return fmt.Errorf("group %d with voters %v has not recovered from the reboot", group.ID, group.Voters)
		}
	}
	return nil
}
