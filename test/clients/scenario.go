package clients

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// Scenario is what happens to each node in turn.
type Scenario struct {
	Name string
	// changeNode returns once the node runs again.
	changeNode func(r *run, ctx context.Context, node *devcluster.Node) error
	isPlanned  bool
}

var steadyScenario = Scenario{Name: "steady", changeNode: func(*run, context.Context, *devcluster.Node) error { return nil }, isPlanned: true}

// Scenarios lists all scenarios.
var Scenarios = []Scenario{
	steadyScenario,
	{Name: "rebuild", changeNode: (*run).rebuildNode, isPlanned: true},
	{Name: "restart", changeNode: (*run).restartNode, isPlanned: true},
	{Name: "stall", changeNode: (*run).stallNode, isPlanned: true},
	{Name: "crash", changeNode: (*run).crashNode},
}

// allowsAnomaly reports whether client may observe anomaly. A planned change allows only
// its defects. A crash leaves the outcome of requests unknown, so a client either reports
// an error or repeats them.
func (s Scenario) allowsAnomaly(anomaly Anomaly, client Client) bool {
	for _, defect := range client.defects {
		if defect.anomaly == anomaly && slices.Contains(defect.scenarioNames, s.Name) {
			return true
		}
	}
	switch anomaly {
	case lostRecord, missingResult, wrongPosition, skippedDelivery, reorderedDelivery:
		return false
	case duplicateRecord, reorderedRecord:
		return !s.isPlanned && !client.isIdempotent
	default:
		return !s.isPlanned
	}
}

func (r *run) rebuildNode(ctx context.Context, node *devcluster.Node) error {
	r.logStep("drain %s", node.Name)
	member, err := r.admin.DrainNode(ctx, admin.NodeSelector{Name: node.Name})
	if err != nil {
		return err
	}
	if err := r.admin.WaitUntilDrained(ctx, member.NodeID); err != nil {
		return err
	}
	r.logStep("remove %s", node.Name)
	if _, err := r.admin.RemoveNode(ctx, member.NodeSelector); err != nil {
		return err
	}
	return node.Rejoin(ctx)
}

func (r *run) restartNode(ctx context.Context, node *devcluster.Node) error {
	r.logStep("send SIGTERM to %s", node.Name)
	if err := node.Stop(); err != nil {
		return err
	}
	return r.startNode(ctx, node)
}

// stallNode stops the node for 30 of every 100 ms, as a host does that withholds its cores, so that it hands over its leaders.
func (r *run) stallNode(ctx context.Context, node *devcluster.Node) (err error) {
	const stallCount, stallTime, runTime = 40, 30 * time.Millisecond, 70 * time.Millisecond
	r.logStep("stall %s", node.Name)
	for count := 0; count < stallCount && err == nil; count++ {
		stopErr := node.Signal(syscall.SIGSTOP)
		time.Sleep(stallTime)
		err = errors.Join(stopErr, node.Signal(syscall.SIGCONT), ctx.Err())
		time.Sleep(runTime)
	}
	return err
}

// crashNode keeps the node down until every client works without it.
func (r *run) crashNode(ctx context.Context, node *devcluster.Node) error {
	r.logStep("send SIGKILL to %s", node.Name)
	node.Kill()
	if err := r.waitForProgress(ctx); err != nil {
		return err
	}
	return r.startNode(ctx, node)
}

func (r *run) startNode(ctx context.Context, node *devcluster.Node) error {
	r.logStep("start %s", node.Name)
	if err := node.Start(); err != nil {
		return err
	}
	return node.WaitUntilReady(ctx)
}
