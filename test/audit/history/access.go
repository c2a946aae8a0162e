package history

import (
	"slices"
	"time"
)

// RevocationTimeout is the documented 250 ms after a node has learned of a revocation, plus the time for that on a busy machine.
const RevocationTimeout = 2 * time.Second

// checkAccesses requires that a grant holds at once, and a revocation on a node that had the time to learn of it.
func (c *checker) checkAccesses() {
	for _, access := range c.Accesses {
		var last Grant // the last one that had succeeded before access
		mayBeChanged := false
		for _, grant := range c.Grants {
			switch {
			case grant.Subject != access.Subject || grant.Start > access.End:
			case grant.Outcome == Succeeded && grant.End < access.Start:
				last, mayBeChanged = grant, false
			case grant.IsAllowed != last.IsAllowed:
				mayBeChanged = true
			}
		}
		isPropagated := last.Outcome == "" || slices.ContainsFunc(c.Connected, func(period Interval) bool {
			return min(period.End, access.Start)-max(period.Start, last.End) > RevocationTimeout
		})
		switch {
		case mayBeChanged || access.IsAllowed == last.IsAllowed:
		case last.IsAllowed:
			c.violations.Add("denied-despite-grant", "%+v after %+v", access, last)
		case access.IsAllowed && isPropagated:
			c.violations.Add("allowed-without-grant", "%+v after %+v", access, last)
		}
	}
}

// expiryTolerance is the difference from which the manual calls a clock wrong.
const expiryTolerance = 2 * time.Second

// checkLogins requires that a credential is accepted exactly while it is valid. Clients take a refusal as final.
func (c *checker) checkLogins() {
	for _, login := range c.Logins {
		switch {
		case login.IsAccepted && login.Defect != "":
			c.violations.Add("invalid-credential", "%+v", login)
		case login.IsAccepted && login.Start > login.Expiry+expiryTolerance:
			c.violations.Add("expired-credential", "%+v", login)
		case !login.IsAccepted && login.Defect == "" && login.End < login.Expiry-expiryTolerance:
			c.violations.Add("refused-credential", "%+v", login)
		}
	}
}
