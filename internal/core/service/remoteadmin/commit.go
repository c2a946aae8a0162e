package remoteadmin

import (
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/remote"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

var commitMethod = forward.LeaderMethod[remote.Commit, struct{}]{
	Name: "remote.commit", IsRepeatable: func(*remote.Commit) bool { return true },
}

// SendCommit runs remote.Service.ProposeCommit on the leader of a group.
func (s *Service) SendCommit(groupID identity.GroupID, commit remote.Commit, done func(error)) {
	commitMethod.Call(s.config.Router, groupID, commit, remote.CommitTimeout, func(_ struct{}, err error) { done(err) })
}

func (s *Service) handleCommit(groupID identity.GroupID, commit *remote.Commit, respond func(struct{}, error)) {
	s.config.Remote.ProposeCommit(groupID, *commit, func(err error) { respond(struct{}{}, err) })
}
