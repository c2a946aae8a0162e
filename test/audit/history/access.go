package history

import (
	"slices"
	"time"
)

// RevocationTimeout is the documented 250 ms after a node has learned of a revocation, plus the time for that on a busy machine.
const RevocationTimeout = 2 * time.Second

// checkAccesses requires that a grant holds at once on a connected node, and any change on a node that had the time to learn of it.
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
		isConnected := slices.ContainsFunc(c.Connected, func(period Interval) bool { return period.Start < access.Start && access.End < period.End })
		switch {
		case mayBeChanged || access.IsAllowed == last.IsAllowed:
		case last.IsAllowed && (isConnected || isPropagated):
			c.violations.Add("denied-despite-grant", "%+v after %+v", access, last)
		case access.IsAllowed && isPropagated:
			c.violations.Add("allowed-without-grant", "%+v after %+v", access, last)
		}
	}
}
