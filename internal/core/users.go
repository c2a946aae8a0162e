package core

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/service/forward"
)

const (
	userPollInterval = 100 * time.Millisecond
	userPollTimeout  = time.Second
)

// listUsersMethod takes the caller's metadata.Counters.UserDeletionVersion. Its response is
// zero unless the callee knows of a later deletion.
var listUsersMethod = forward.Method[uint64, userList]{Name: "core.list_users"}

// userList has the users that remain after a deletion.
type userList struct {
	DeletionVersion uint64 `cbor:"1,keyasint"`
	// UserVersions has the account.User.Version of each user, sorted.
	UserVersions []uint64 `cbor:"2,keyasint"`
}

// userPoll tells a retired node, whose view does not advance, of deleted users while it serves its last clients.
type userPoll struct {
	step *sched.Trigger
	// sourceID has answered the last poll, or is 0.
	sourceID identity.NodeID
	// remaining is nil while the view has every deletion.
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

func (c *Core) startUserPoll() {
	c.userPoll.step = sched.NewTrigger(c.environment.Loop, c.pollUsers)
	listUsersMethod.Handle(c.Router, c.listUsers)
	if c.Store.GetIdentity().IsRetired {
		c.userPoll.remaining.Store(&userList{DeletionVersion: math.MaxUint64}) // the previous process may have learned of deletions
	}
}

func (c *Core) listUsers(deletionVersion uint64, respond func(userList, error)) {
	if !c.Agent.IsReady() {
		respond(userList{}, errcode.ErrUnavailable)
		return
	}
	var list userList
	if view := c.Agent.GetView(); view.UserDeletionVersion > deletionVersion {
		list.DeletionVersion = view.UserDeletionVersion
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
	deletionVersion := view.UserDeletionVersion
	if remaining := poll.remaining.Load(); remaining != nil {
		deletionVersion = max(deletionVersion, remaining.DeletionVersion)
	}
	if nodeIDs := view.ListNodeIDs(); poll.sourceID == 0 {
		poll.sourceID = nodeIDs[c.environment.Random.IntN(len(nodeIDs))]
	}
	listUsersMethod.Call(c.Router, poll.sourceID, deletionVersion, userPollTimeout, func(list userList, err error) {
		if err != nil {
			poll.sourceID = 0
		} else if list.DeletionVersion != 0 {
			poll.remaining.Store(&list)
		}
		poll.step.ScheduleAfter(userPollInterval)
	})
}
