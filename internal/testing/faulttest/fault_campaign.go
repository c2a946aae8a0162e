package faulttest

import (
	"context"
	"errors"

	"github.com/churnlog/churnlog/internal/api/admin"
)

// runCampaign rebuilds nodes back to back: each drain starts as soon as the previous node has
// joined. One drain is canceled, and during two others the node that has returned fails.
func (i *injection) runCampaign(ctx context.Context) (err error) {
	if _, err := i.admin.WaitForCondition(ctx, admin.Balanced); err != nil {
		return err
	}
	copies, err := startCopyCounter(ctx, i.admin, i.nodes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, copies.stop()) }()

	returned := i.churnTarget
	failReturnedNode := func(whileDown ...step) step {
		return func(ctx context.Context, _ *node) error {
			return runSteps(ctx, returned, copies.exemptNode, killProcess, holdLock(whileDown...), startProcess, i.waitForJoin)
		}
	}
	disturbances := []step{
		i.undrainNode,
		failReturnedNode(i.chooseSleep(0, maxFaultDuration)),
		failReturnedNode(wipeDisk),
	}
	if err := i.rebuildTarget(ctx, returned); err != nil {
		return err
	}
	for _, index := range i.random.Perm(len(disturbances)) {
		target := i.candidates[index]
		i.logger.Info("chose targets", "node", target.Name, "returned_node", returned.Name, "disturbance_index", index)
		if err := runSteps(ctx, target, i.startDrain, i.chooseSleep(0, maxDrainCancelDelay), disturbances[index], i.rebuildTarget); err != nil {
			return err
		}
		returned = target
	}
	return nil
}
