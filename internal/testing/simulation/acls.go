package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// checkACLs is the promise that an acknowledged change of the ACLs holds on every node that asks the controller, and that no earlier request undoes it.
const checkACLs = "acls"

const (
	aclProbability = 0.3
	aclInterval    = 150 * time.Millisecond
	aclUserName    = "team"
	// The largest encodings in a view. The counters of ACLs count as a part of the user.
	viewUserBytes = 256
	viewACLBytes  = 32
)

var (
	countACLChange          = newCounter("checked.acl_change")
	countACLRead            = newCounter("checked.linearizable_acls")
	countAbandonedACLChange = newCounter("fault.acl_change_abandoned")
)

// aclWorkload changes a few rules through random nodes, one request at a time, and abandons some of those.
type aclWorkload struct {
	baseWorkload
	random *rand.Rand
	// current is nil once it has an outcome, or is abandoned.
	current *aclRequest
	// openChanges were sent since the last acknowledged one.
	openChanges []*metadata.ChangeACLs
	// committed has the rules by the version of each view that has changed them.
	committed map[uint64][]acl.Rule
}

type aclRequest struct {
	server   *process
	deadline time.Time
}

func newACLWorkload(s *simulation) workload {
	random := s.newRandomStream("acls")
	if !drawBool(random, aclProbability) {
		return inactiveWorkload{}
	}
	return &aclWorkload{baseWorkload: baseWorkload{s}, random: random, committed: map[uint64][]acl.Rule{}}
}

func (w *aclWorkload) start() {
	w.simulation.repeatActionWith(w.random, aclInterval, w.sendChange)
	w.simulation.repeatActionWith(w.random, aclInterval, w.readRules)
}

func (w *aclWorkload) drawRequest() controller.Request {
	switch user, exists := w.simulation.view.GetUser(aclUserName); {
	case !exists:
		return controller.Request{CreateUser: &metadata.CreateUser{Name: aclUserName, Role: account.RoleRestricted}}
	case drawBool(w.random, 0.03):
		return controller.Request{DeleteUser: &metadata.DeleteUser{Name: user.Name, Version: user.Version}}
	}
	rules := []acl.Rule{{User: chooseOne(w.random, aclUserName, acl.Wildcard), ResourceType: acl.Topic, Name: "a", Operation: acl.Read, IsDenial: drawBool(w.random, 0.5)}}
	return controller.Request{ChangeACLs: chooseOne(w.random, &metadata.ChangeACLs{Added: rules}, &metadata.ChangeACLs{Deleted: rules})}
}

func (w *aclWorkload) sendChange() {
	s := w.simulation
	p := chooseOne(w.random, s.listProcesses()...)
	if p == nil || s.isConverging || w.current != nil && w.current.server.isAlive() && s.simulator.Now().Before(w.current.deadline) {
		return
	}
	if w.current != nil {
		s.addCount(countAbandonedACLChange)
	}
	request, sent := w.drawRequest(), &aclRequest{server: p, deadline: s.simulator.Now().Add(chooseOne(w.random, 0, 5*time.Second))}
	firstVersion := s.view.Version
	request.IsAbandoned = func() bool { return w.current != sent }
	if w.current = sent; request.ChangeACLs != nil {
		w.openChanges = append(w.openChanges, request.ChangeACLs)
	}
	p.postTask(func() {
		p.Agent.Submit(request, func(view *metadata.View, err error) {
			if w.current != sent {
				return
			}
			if w.current = nil; err != nil || request.ChangeACLs == nil {
				return
			}
			if w.openChanges = nil; view.UserDeletionVersion <= firstVersion { // an abandoned deletion of the user may follow
				w.checkEffect(request.ChangeACLs, view.GetACLs())
			}
		})
	})
}

func (w *aclWorkload) checkEffect(change *metadata.ChangeACLs, actual *acl.Table) {
	if added, deleted := actual.ApplyChanges(change.Added, change.Deleted).ListChanges(actual); len(added)+len(deleted) > 0 {
		reportViolation(checkACLs, "the change %+v is acknowledged with the rules %v", change, actual.ListRules())
	}
}

func (w *aclWorkload) observeView(previous *metadata.View, _ *metadata.Delta) {
	view := w.simulation.view
	added, deleted := view.GetACLs().ListChanges(previous.GetACLs())
	if len(added)+len(deleted) == 0 {
		return
	}
	w.simulation.addCount(countACLChange)
	w.committed[view.Version] = view.GetACLs().ListRules()
	if _, hasUser := view.GetUser(aclUserName); view.UserDeletionVersion == view.Version {
		if hasUser || len(view.GetACLs().ListUserRules(aclUserName)) > 0 {
			reportViolation(checkACLs, "the deleted user has the rules %v", view.GetACLs().ListRules())
		}
		return
	}
	if !slices.ContainsFunc(w.openChanges, func(open *metadata.ChangeACLs) bool {
		return slices.Equal(open.Added, added) && slices.Equal(open.Deleted, deleted)
	}) {
		reportViolation(checkACLs, "view %d adds %v and deletes %v, which no request since the last acknowledged one asked for", view.Version, added, deleted)
	}
}

// readRules does what a node does before it denies a request.
func (w *aclWorkload) readRules() {
	s := w.simulation
	p, minVersion := chooseOne(w.random, s.listProcesses()...), s.view.GetAccessVersion()
	if p == nil || s.isConverging {
		return
	}
	p.postTask(func() {
		p.Agent.SyncUsers(func(_ *metadata.View, err error) {
			if err != nil || p.Agent.IsRetired() {
				return
			}
			s.addCount(countACLRead)
			view := p.Agent.GetView()
			expected, actual := w.committed[max(view.ACLCreationVersion, view.ACLDeletionVersion)], p.GetACLs().ListRules()
			if view.GetAccessVersion() < minVersion || !slices.Equal(expected, actual) {
				reportViolation(checkACLs, "view %d: expected at least version %d and the rules %v, actual %v", view.Version, minVersion, expected, actual)
			}
		})
	})
}
