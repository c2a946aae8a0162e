package access

import (
	"slices"
	"strings"
	"sync"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
)

// maxGrantBytes bounds the grants that a Session remembers. Each counts its name and grantBytes.
const (
	maxGrantBytes = 16 << 10
	grantBytes    = 32
)

type grant struct {
	permission   Permission
	resourceName string
}

// Session is the permissions of one connection or request. It remembers what it has granted, so that its owner can end
// whatever is queued or waiting once a rule revokes one of them. It is safe for concurrent use.
type Session struct {
	name     string
	role     account.Role
	policy   Policy
	getRules func() *acl.Table

	mutex sync.Mutex
	// rules permits all of grants, unless isRevoked is set.
	rules     *acl.Table
	grants    map[grant]struct{}
	sizeBytes int
	// hasUntrackedGrants makes every change that narrows the user's rules a revocation.
	hasUntrackedGrants, isRevoked bool
}

// NewSession returns the Session of a user. getRules returns the latest rules, on any goroutine.
func NewSession(name string, role account.Role, policy Policy, getRules func() *acl.Table) *Session {
	return &Session{name: name, role: role, policy: policy, getRules: getRules}
}

// Authorize returns the error of the Policy, and otherwise remembers the grant.
func (s *Session) Authorize(permission Permission, resourceName string) error {
	if s.role == account.RoleAdmin {
		return s.policy(s.getSubject(nil), permission, resourceName)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateRules()
	if _, isGranted := s.grants[grant{permission, resourceName}]; isGranted && !s.isRevoked {
		return nil
	}
	if err := s.policy(s.getSubject(s.rules), permission, resourceName); err != nil {
		return err
	}
	if sizeBytes := s.sizeBytes + grantBytes + len(resourceName); sizeBytes > maxGrantBytes {
		s.hasUntrackedGrants = true
	} else {
		if s.grants == nil {
			s.grants = map[grant]struct{}{}
		}
		s.grants[grant{permission, strings.Clone(resourceName)}], s.sizeBytes = struct{}{}, sizeBytes
	}
	return nil
}

// MayList reports whether a response that lists all resources may include one.
func (s *Session) MayList(permission Permission, resourceName string) bool {
	return s.policy(s.getSubject(s.getRules()), permission, resourceName) == nil
}

// IsRevoked reports whether the user has lost a permission that Authorize has granted. That is permanent.
func (s *Session) IsRevoked() bool {
	if s.role == account.RoleAdmin {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateRules()
	return s.isRevoked
}

func (s *Session) getSubject(rules *acl.Table) Subject {
	return Subject{Name: s.name, Role: s.role, Rules: rules}
}

func (s *Session) updateRules() {
	previous := s.rules
	if s.rules = s.getRules(); s.rules == previous {
		return
	}
	isUserNarrowed := func(user string) bool { return isNarrowed(previous.ListUserRules(user), s.rules.ListUserRules(user)) }
	s.isRevoked = s.isRevoked || s.hasUntrackedGrants && (isUserNarrowed(s.name) || isUserNarrowed(acl.Wildcard))
	for granted := range s.grants {
		s.isRevoked = s.isRevoked || s.policy(s.getSubject(s.rules), granted.permission, granted.resourceName) != nil
	}
}

// isNarrowed reports whether next lacks an allowing rule of previous, or adds a denial.
func isNarrowed(previous, next []acl.Rule) bool {
	added, deleted := acl.ListChanges(previous, next)
	return slices.ContainsFunc(added, func(rule acl.Rule) bool { return rule.IsDenial }) ||
		slices.ContainsFunc(deleted, func(rule acl.Rule) bool { return !rule.IsDenial })
}
