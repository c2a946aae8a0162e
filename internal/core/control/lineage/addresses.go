package lineage

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/core/storage"
)

// fallbackDelay is how long a node whose join addresses may be useless waits for a member.
const fallbackDelay = 2 * time.Second

// inheritedAddresses decides whether a node that may be a copy uses the addresses in its view.
// They lead to the cluster of its original, which its join addresses may be meant to avoid.
//
// The distrust ends when the view has the node's own address. A controller leader that
// distrusts the others too erases them in the same command, so nothing needs to be stored.
type inheritedAddresses struct {
	isDistrusted atomic.Bool
	onTrusted    func()

	fallback           *sched.Trigger
	isFallbackDue      bool
	isFallbackCanceled bool
}

func newInheritedAddresses(loop sched.Queue, onTrusted func()) *inheritedAddresses {
	a := &inheritedAddresses{onTrusted: onTrusted}
	a.fallback = sched.NewTrigger(loop, a.trust)
	return a
}

func (a *inheritedAddresses) trust() {
	if a.cancelFallback(); a.isDistrusted.Swap(false) {
		a.onTrusted()
	}
}

func (a *inheritedAddresses) scheduleFallback() {
	if a.isFallbackDue = !a.isFallbackCanceled; a.isFallbackDue {
		a.fallback.ScheduleAfter(fallbackDelay)
	}
}

func (a *inheritedAddresses) cancelFallback() {
	a.isFallbackCanceled, a.isFallbackDue = true, false
	a.fallback.Stop()
}

// allowsFallback reports whether nobody has pointed the node at another cluster: it has no
// join addresses, or those of its parent lineage, apart from its own.
func (c *Config) allowsFallback(state storage.Lineage, formerAddress string) bool {
	inherited := slices.Clone(c.JoinAddresses)
	if index := slices.Index(inherited, c.PeerAddress); index >= 0 {
		inherited[index] = formerAddress
	}
	return len(inherited) == 0 || state.IsPending && computeJoinChecksum(inherited) == state.JoinChecksum
}

func (c *Config) joinsOtherAddress() bool {
	return slices.ContainsFunc(c.JoinAddresses, func(address string) bool { return address != c.PeerAddress })
}

func computeJoinChecksum(addresses []string) uint32 {
	return codec.Checksum([]byte(strings.Join(slices.Sorted(slices.Values(addresses)), ",")))
}
