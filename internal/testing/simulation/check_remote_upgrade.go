package simulation

import (
	"errors"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/core/control/cluster"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/remoteadmin"
)

var countUpgrade = newCounter("churn.upgrade_from_cluster_version_3")

// checkUpgradeForRemoteStorage follows the creation of the cluster. If the previous release has created it, the
// store must stay unused until the upgrade is finalized, because a node of that release cannot apply an upload.
func (s *simulation) checkUpgradeForRemoteStorage() {
	w, founder := s.remote, s.machines[0]
	if w == nil || !w.runsPreviousRelease {
		return
	}
	s.addCount(countUpgrade)
	setStore := func(p *process, done func(error)) {
		p.RemoteAdmin.SetStore(remoteadmin.StoreChange{Location: storeLocation}, func(_ *metadata.View, err error) { done(err) })
	}
	for range 2 { // before and after the founder's upgrade
		if err := s.awaitResult(s.machines, setStore); !errors.Is(err, metadata.ErrInvalidSetting) || len(w.memory.ListKeys("")) > 0 {
			reportViolation(checkRemote, "cluster version %d has used the object store: %v", s.view.ClusterVersion, err)
		}
		w.runsPreviousRelease = false
		founder.killProcess()
		founder.startProcess()
	}
	s.requireSuccess(s.machines, func(p *process, done func(error)) {
		p.Agent.FinalizeUpgrade(nil, func(_ cluster.ReleaseSurvey, err error) { done(err) })
	})
}

// awaitResult repeats a request on random ready machines, none of which may fail, until its result is not retryable.
func (s *simulation) awaitResult(machines []*machine, start func(p *process, done func(error))) (result error) {
	s.waitUntil(checkRemote, func() error {
		m, isFinished := chooseOne(s.random, machines...), false
		if !m.isRunning() || !m.process.Agent.IsReady() {
			return errors.New(m.hostName + " is not ready")
		}
		m.process.postTask(func() { start(m.process, func(err error) { result, isFinished = err, true }) })
		if !s.runUntil(convergenceTimeout, func() bool { return isFinished }) {
			return errors.New(m.hostName + " has not answered")
		}
		if errcode.IsRetryable(result) {
			return result
		}
		return nil
	})
	return result
}

// requireSuccess also repeats a request that is refused until all nodes have answered.
func (s *simulation) requireSuccess(machines []*machine, start func(p *process, done func(error))) {
	s.waitUntil(checkRemote, func() error { return s.awaitResult(machines, start) })
}
