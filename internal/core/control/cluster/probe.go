package cluster

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/lineage"
	"github.com/churnlog/churnlog/internal/core/peer/network"
	"github.com/churnlog/churnlog/internal/core/peer/transport"
)

const (
	// probeTimeout allows for a path with seconds of delay.
	probeTimeout = 15 * time.Second
	// reprobeInterval is how long an unanswered probe delays the next to its address. For a
	// join address it doubles up to maxReprobeInterval, or many nodes would keep it overloaded.
	reprobeInterval    = time.Second
	maxReprobeInterval = 8 * time.Second
	// While maxUnansweredProbes addresses owe an answer, a round probes only one. Nodes
	// that start together would otherwise add connections faster than they serve them.
	maxUnansweredProbes = 8
)

// probeMethod asks any node, member or not, what it knows. Two members also exchange
// their own presences.
var probeMethod = transport.Method[softUpdate, probeResponse]{Name: "cluster.probe"}

type probeResponse struct {
	// Epoch identifies the process, so that a node recognizes its own address.
	Epoch identity.Token `cbor:"1,keyasint"`
	// ClusterID and NodeID are zero unless the node is a member.
	ClusterID identity.ClusterID `cbor:"2,keyasint"`
	NodeID    identity.NodeID    `cbor:"3,keyasint"`
	// IsEnrolling is set while the node creates or joins a cluster.
	IsEnrolling bool       `cbor:"4,keyasint"`
	ViewVersion uint64     `cbor:"5,keyasint"`
	HasContact  bool       `cbor:"6,keyasint"`
	Soft        softUpdate `cbor:"7,keyasint"`
	// SilentPeers is the result of Agent.ListSilentPeers.
	SilentPeers []string `cbor:"8,keyasint,omitempty"`
}

func (a *Agent) handleProbe(from identity.NodeID, update softUpdate, respond func(probeResponse, error)) {
	if from != 0 {
		a.mergeSoftUpdate(update, from)
	}
	respond(probeResponse{
		Epoch:       a.soft.cursor.Epoch,
		ClusterID:   a.enrollment.clusterID,
		NodeID:      a.GetNodeID(),
		IsEnrolling: a.enrollment.isBusy,
		ViewVersion: a.getViewVersion(),
		HasContact:  a.watcher.hasContact(),
		Soft:        a.describePresence(),
		SilentPeers: a.ListSilentPeers(),
	}, a.checkRunning())
}

// seed is one element of Config.JoinAddresses.
type seed struct {
	name        string
	addresses   []string // of the last successful resolution; at first the name itself
	isResolved  bool
	isResolving bool
}

type unansweredProbe struct {
	startedAt  time.Time
	retryDelay time.Duration
}

// seedProber probes the join addresses in random rotation. Neither a slow name
// server nor silent addresses block the others.
type seedProber struct {
	agent *Agent
	seeds []*seed
	// rotation holds the addresses that have not had their turn in this cycle.
	rotation []string
	// unanswered has the newest unanswered probe per address.
	unanswered map[string]*unansweredProbe
	// awaited has the addresses with a pending awaitView, at most joinProbeCount.
	awaited         map[string]bool
	refusalLoggedAt time.Time
}

func newSeedProber(a *Agent) *seedProber {
	p := &seedProber{agent: a, unanswered: map[string]*unansweredProbe{}, awaited: map[string]bool{}}
	for _, name := range a.config.JoinAddresses {
		p.seeds = append(p.seeds, &seed{name: name, addresses: []string{name}})
	}
	probeMethod.Handle(a.config.Transport, a.handleProbe)
	return p
}

// probeSome probes at most maxCount addresses and calls handle with each outcome.
func (p *seedProber) probeSome(maxCount int, handle func(address string, response probeResponse, err error)) {
	a, now := p.agent, p.agent.now()
	if len(p.rotation) == 0 {
		p.startCycle()
	}
	if p.isCongested() {
		maxCount = min(maxCount, 1)
	}
	addresses := p.rotation[:min(maxCount, len(p.rotation))]
	p.rotation = p.rotation[len(addresses):]
	for _, address := range addresses {
		previous := cmp.Or(p.unanswered[address], &unansweredProbe{})
		if p.awaited[address] || now.Sub(previous.startedAt) < previous.retryDelay {
			continue
		}
		probe := &unansweredProbe{startedAt: now, retryDelay: min(max(2*previous.retryDelay, reprobeInterval), maxReprobeInterval)}
		p.unanswered[address] = probe
		probeMethod.CallAddress(a.config.Transport, address, a.describePresence(), probeTimeout, func(response probeResponse, err error) {
			if p.unanswered[address] == probe {
				delete(p.unanswered, address)
			}
			handle(address, response, err)
		})
	}
}

func (p *seedProber) isCongested() bool { return len(p.unanswered) >= maxUnansweredProbes }

// startCycle refills the rotation, and resolves the names again for the next cycle.
func (p *seedProber) startCycle() {
	p.rotation = p.listAddresses()
	shuffleList(p.agent.config.Random, p.rotation)
	p.resolveNames()
}

// listAddresses returns the distinct addresses of all seeds, sorted.
func (p *seedProber) listAddresses() []string {
	var addresses []string
	for _, s := range p.seeds {
		addresses = append(addresses, s.addresses...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (p *seedProber) includesAddress(address string) bool {
	return slices.ContainsFunc(p.seeds, func(s *seed) bool { return s.name == address || slices.Contains(s.addresses, address) })
}

func (p *seedProber) resolveNames() {
	for _, s := range p.seeds {
		if s.isResolving {
			continue
		}
		s.isResolving = true
		p.agent.config.Transport.Resolve(s.name, func(addresses []string, err error) {
			s.isResolving = false
			if err == nil {
				s.addresses, s.isResolved = addresses, true
			}
		})
	}
}

// logRefusal reports the refusals of a member's probe that need an operator.
func (p *seedProber) logRefusal(address string, err error) {
	needsOperator := errors.Is(err, lineage.ErrOutdatedAcceptor) || errors.Is(err, lineage.ErrCopiedMajority) ||
		errors.Is(err, transport.ErrCopiedCluster) || errors.Is(err, transport.ErrHistoryMismatch)
	if now := p.agent.now(); needsOperator && now.Sub(p.refusalLoggedAt) >= joinLogInterval {
		p.refusalLoggedAt = now
		p.agent.config.Logger.Warn("peer is incompatible", "address", address, "error", err)
	}
}

// probeAll probes every address of every seed, and calls handle for each response. The error
// for done means that too little is known: a lookup or a handshake has failed, or at least half of
// the probes have timed out.
func (p *seedProber) probeAll(timeout time.Duration, handle func(address string, response probeResponse), done func(error)) {
	a, t := p.agent, p.agent.config.Transport
	var failure, timeoutErr error
	addressCount, timeoutCount := 0, 0
	pending := newCountdown(func() {
		if 2*timeoutCount < addressCount {
			timeoutErr = nil
		}
		done(cmp.Or(failure, timeoutErr))
	})
	defer pending.finish()
	for _, s := range p.seeds {
		pending.add()
		t.Resolve(s.name, func(addresses []string, err error) {
			defer pending.finish()
			if !errors.Is(err, network.ErrHostNotFound) {
				failure = cmp.Or(failure, err)
			}
			addressCount += len(addresses)
			deadline := a.now().Add(timeout)
			for _, address := range addresses {
				pending.add()
				probeMethod.CallAddress(t, address, softUpdate{}, timeout, func(response probeResponse, err error) {
					defer pending.finish()
					switch {
					case err == nil:
						handle(address, response)
					case !a.now().Before(deadline):
						timeoutCount, timeoutErr = timeoutCount+1, err
					case !errors.Is(err, network.ErrNotConnected):
						failure = cmp.Or(failure, err)
					}
				})
			}
		})
	}
}
