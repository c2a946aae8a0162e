package remoteadmin

import (
	"errors"
	"fmt"
	"time"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/data/remote"
	"github.com/churnlog/churnlog/internal/core/service/forward"
	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
)

const digestCheckTimeout = 25 * time.Second

var digestsMethod = forward.LeaderMethod[remote.DigestRange, remote.DigestCheck]{
	Name: "remote.check_digests", IsRepeatable: func(*remote.DigestRange) bool { return true },
}

// CheckDigests runs remote.Service.CheckDigests on the leader of a group.
func (s *Service) CheckDigests(groupID identity.GroupID, checked remote.DigestRange, done func(remote.DigestCheck, error)) {
	digestsMethod.Call(s.config.Router, groupID, checked, digestCheckTimeout, done)
}

func (s *Service) handleDigestCheck(groupID identity.GroupID, checked *remote.DigestRange, respond func(remote.DigestCheck, error)) {
	s.config.Remote.CheckDigests(groupID, *checked, func(check remote.DigestCheck, err error) {
		if err != nil && !errors.Is(err, errcode.ErrNotLeader) && !errors.Is(err, objectstore.ErrUnavailable) {
			err = fmt.Errorf("%w: %s", ErrStoreUnusable, err.Error()) // a repetition would fail too
		}
		respond(check, err)
	})
}
