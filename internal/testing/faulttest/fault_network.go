package faulttest

import (
	"context"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/platform/wakeup"
	"github.com/churnlog/churnlog/internal/testing/faulttest/proxy"
)

const (
	minPeerDelay = 2 * time.Second
	maxPeerDelay = 5 * time.Second
	// A delay grows by delayIncrement in each delayRampInterval. A sudden delay would
	// look like silence and close the link, and no late message would be received.
	delayIncrement    = 150 * time.Millisecond
	delayRampInterval = 250 * time.Millisecond

	// silentFailoverTime covers the silence timeout and an election.
	silentFailoverTime = 1500 * time.Millisecond

	resetCount       = 5
	maxResetInterval = 300 * time.Millisecond
)

// listOutgoingRoutes returns the routes from each of sources to each node outside sources.
func (t *testbed) listOutgoingRoutes(sources []*node) []proxy.Route {
	var routes []proxy.Route
	for _, source := range sources {
		for _, destination := range t.nodes {
			if !slices.Contains(sources, destination) {
				routes = append(routes, proxy.Route{Source: source.endpoint, Destination: destination.endpoint})
			}
		}
	}
	return routes
}

func reverseRoutes(routes []proxy.Route) []proxy.Route {
	reversed := make([]proxy.Route, len(routes))
	for index, route := range routes {
		reversed[index] = route.Reverse()
	}
	return reversed
}

func addReverseRoutes(routes []proxy.Route) []proxy.Route {
	return slices.Concat(routes, reverseRoutes(routes))
}

func (i *injection) blockRoutes(ctx context.Context, routes []proxy.Route) error {
	i.network.SetCondition(routes, proxy.Condition{IsBlocked: true})
	defer i.network.SetCondition(routes, proxy.Condition{})
	wakeup.Sleep(ctx, i.chooseDuration(minFaultDuration, maxFaultDuration))
	return ctx.Err()
}

func (i *injection) partitionNodes(ctx context.Context) error {
	return i.blockRoutes(ctx, addReverseRoutes(i.listOutgoingRoutes(i.chooseNodes(len(i.nodes)/2))))
}

// deposeLeaders pauses a node until its groups have other leaders, and resumes it
// in isolation. It then receives requests while it still considers itself their leader.
func (i *injection) deposeLeaders(ctx context.Context) error {
	target := i.chooseNodes(1)[0]
	routes := addReverseRoutes(i.listOutgoingRoutes([]*node{target}))
	defer i.network.SetCondition(routes, proxy.Condition{})
	isolateNode := func(context.Context, *node) error {
		i.network.SetCondition(routes, proxy.Condition{IsBlocked: true})
		return nil
	}
	sleep := i.chooseSleep(silentFailoverTime, 2*silentFailoverTime)
	return runSteps(ctx, target, holdLock(pauseProcess, isolateNode, sleep, resumeProcess), sleep)
}

func (i *injection) blockOneDirection(ctx context.Context) error {
	return i.blockRoutes(ctx, i.listOutgoingRoutes(i.chooseNodes(len(i.nodes)-1)))
}

// blockRandomPairs separates about a third of the pairs, so reachability is not transitive.
func (i *injection) blockRandomPairs(ctx context.Context) error {
	var routes []proxy.Route
	for source := range i.nodes {
		for destination := range source {
			if i.random.IntN(3) == 0 {
				routes = append(routes, proxy.Route{Source: source, Destination: destination})
			}
		}
	}
	i.logger.Info("chose pairs", "node_indexes", routes)
	return i.blockRoutes(ctx, addReverseRoutes(routes))
}

// delayPeerTraffic delays what the round's churn target sends, so that its
// acknowledgements arrive after its membership has ended.
func (i *injection) delayPeerTraffic(ctx context.Context) error {
	routes, finalDelay := i.listOutgoingRoutes([]*node{i.churnTarget}), i.chooseDuration(minPeerDelay, maxPeerDelay)
	i.logger.Info("chose delay", "node", i.churnTarget.Name, "delay", finalDelay)
	defer i.network.SetCondition(routes, proxy.Condition{})
	for delay := time.Duration(0); delay < finalDelay && wakeup.Sleep(ctx, delayRampInterval); {
		delay = min(delay+delayIncrement, finalDelay)
		i.network.SetCondition(routes, proxy.Condition{Delay: delay})
	}
	wakeup.Sleep(ctx, finalDelay)
	return ctx.Err()
}

func (i *injection) resetPeerConnections(ctx context.Context) error {
	return i.discardTraffic(ctx, i.listOutgoingRoutes(i.chooseNodes(len(i.nodes)/2)))
}

// resetClientConnections discards responses, so producers repeat batches that are committed.
func (i *injection) resetClientConnections(ctx context.Context) error {
	var routes []proxy.Route
	for _, target := range i.chooseNodes(len(i.nodes)) {
		routes = append(routes, proxy.Route{Source: target.endpoint, Destination: clientEndpoint})
	}
	return i.discardTraffic(ctx, routes)
}

// discardTraffic repeatedly holds the bytes on routes and then resets their connections.
func (i *injection) discardTraffic(ctx context.Context, routes []proxy.Route) error {
	for range resetCount {
		i.network.SetCondition(routes, proxy.Condition{IsBlocked: true})
		wakeup.Sleep(ctx, i.chooseDuration(0, maxResetInterval))
		i.network.ResetConnections(addReverseRoutes(routes))
		i.network.SetCondition(routes, proxy.Condition{})
		wakeup.Sleep(ctx, i.chooseDuration(0, maxResetInterval))
	}
	return ctx.Err()
}
