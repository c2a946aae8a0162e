package core

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

const (
	userPollInterval = 100 * time.Millisecond
	userPollTimeout  = time.Second
)

// listUsersMethod takes the caller's metadata.View.GetAccessVersion. Its response is
// zero unless the callee has a later one.
var listUsersMethod = forward.Method[uint64, userList]{Name: "core.list_users"}

// userList has the users and the ACLs of a view.
type userList struct {
	AccessVersion uint64 `cbor:"1,keyasint"`
	// UserVersions has the account.User.Version of each user, sorted.
	UserVersions []uint64   `cbor:"2,keyasint"`
	ACLs         []acl.Rule `cbor:"3,keyasint,omitempty"`

	// aclTable replaces ACLs in the caller.
	aclTable *acl.Table
}

// userPoll tells a retired node, whose view does not advance, of deleted users and changed ACLs while it serves its last clients.
type userPoll struct {
	step *sched.Trigger
	// sourceID has answered the last poll, or is 0.
	sourceID identity.NodeID
	// remaining is nil while the view has every such change.
	remaining atomic.Pointer[userList]
}

// GetUser returns a user that is not known to be deleted. It is safe for concurrent use.
func (c *Core) GetUser(name string) (account.User, bool) {
	view := c.Agent.GetView()
	if view == nil {
		return account.User{}, false
	}
	user, exists := view.GetUser(name)
	if remaining := c.userPoll.remaining.Load(); remaining != nil {
		if _, isListed := slices.BinarySearch(remaining.UserVersions, user.Version); !isListed {
			return account.User{}, false
		}
	}
	return user, exists
}

// GetACLs returns the latest rules that the node knows. It is safe for concurrent use.
func (c *Core) GetACLs() *acl.Table {
	if remaining := c.userPoll.remaining.Load(); remaining != nil {
		return remaining.aclTable
	}
	if view := c.Agent.GetView(); view != nil {
		return view.GetACLs()
	}
	return nil
}

func (c *Core) startUserPoll() {
	c.userPoll.step = sched.NewTrigger(c.environment.Loop, c.pollUsers)
	listUsersMethod.Handle(c.Router, c.listUsers)
	if c.Store.GetIdentity().IsRetired {
		c.userPoll.remaining.Store(&userList{AccessVersion: math.MaxUint64}) // the previous process may have learned of deletions
	}
}

func (c *Core) listUsers(accessVersion uint64, respond func(userList, error)) {
	if !c.Agent.IsReady() {
		respond(userList{}, errcode.ErrUnavailable)
		return
	}
	var list userList
	if view := c.Agent.GetView(); view.GetAccessVersion() > accessVersion {
		list.AccessVersion, list.ACLs = view.GetAccessVersion(), view.GetACLs().ListRules()
		for user := range view.Users() {
			list.UserVersions = append(list.UserVersions, user.Version)
		}
		slices.Sort(list.UserVersions)
	}
	respond(list, nil)
}

func (c *Core) pollUsers() {
	poll, view := &c.userPoll, c.Agent.GetView()
	if view == nil || len(slices.Collect(view.Users())) == 0 {
		return
	}
	accessVersion := view.GetAccessVersion()
	if remaining := poll.remaining.Load(); remaining != nil {
		accessVersion = max(accessVersion, remaining.AccessVersion)
	}
	if nodeIDs := view.ListNodeIDs(); poll.sourceID == 0 {
		poll.sourceID = nodeIDs[c.environment.Random.IntN(len(nodeIDs))]
	}
	listUsersMethod.Call(c.Router, poll.sourceID, accessVersion, userPollTimeout, func(list userList, err error) {
		if err != nil {
			poll.sourceID = 0
		} else if list.AccessVersion != 0 {
			list.ACLs, list.aclTable = nil, (*acl.Table)(nil).ApplyChanges(list.ACLs, nil)
			poll.remaining.Store(&list)
		}
		poll.step.ScheduleAfter(userPollInterval)
	})
}
