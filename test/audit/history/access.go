package history

import (
	"slices"
	"time"
)

// revocationTimeout is the documented 250 ms after a node has learned of a revocation, plus the time for that on a busy machine.
const revocationTimeout = 2 * time.Second

// checkAccesses requires that a grant holds at once, and a revocation on every node that could learn of it.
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
			return min(period.End, access.Start)-max(period.Start, last.End) > revocationTimeout
		})
		switch {
		case mayBeChanged || access.IsAllowed == last.IsAllowed:
		case last.IsAllowed:
			c.violations.Add("denied-despite-grant", "%+v after %+v", access, last)
		case isPropagated:
			c.violations.Add("allowed-without-grant", "%+v after %+v", access, last)
		}
	}
}
